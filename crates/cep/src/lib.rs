//! Command line of cep, a many-to-many transfer service for byte ranges.
