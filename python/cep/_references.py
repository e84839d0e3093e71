"""Keeps fsspec's Parquet references, as of kerchunk, from reading a failure as an absent chunk."""

import functools

from fsspec.implementations.reference import LazyReferenceMapper

from cep.errors import InvalidRequestError


def propagate_reference_errors() -> None:
    """Makes the mapper raise an `InvalidRequestError`, which it would turn into a `KeyError`."""
    if (original := getattr(LazyReferenceMapper, "_load_one_key", None)) is None:
        return

    @functools.wraps(original)
    def load_key(*arguments: object, **options: object) -> object:
        try:
            return original(*arguments, **options)
        except KeyError as error:
            if isinstance(error.__cause__, InvalidRequestError):
                raise error.__cause__ from None
            raise

    LazyReferenceMapper._load_one_key = load_key
