//! Tells whether two HDF5 files have the same metadata, in a small fraction of the time of h5py.
//!
//! A scan follows the HDF5 file format specification, version 3, as far as NetCDF-4 uses it. It keeps
//! the messages of each object without interpreting them, and replaces only their addresses. The
//! Python libraries then open one file of each structure. A file with anything unknown is left to
//! them.

mod containers;
mod objects;
mod source;

use std::collections::{BTreeMap, HashMap};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use self::objects::{Attribute, Object, parse_object};
use self::source::{Error, Fields, Source, UNDEFINED_ADDRESS, require};

const SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";

/// The datatype, the shape and the data of an attribute.
type AttributeFields<'py> = (Bound<'py, PyBytes>, Vec<u64>, Vec<Bound<'py, PyBytes>>);
/// The path of an object, the name of an attribute, and its old and new value.
type Change<'py> = (String, String, AttributeFields<'py>, AttributeFields<'py>);

/// The metadata of one file.
#[pyclass(frozen, module = "cep._native")]
pub struct Hdf5Scan {
    structure: blake3::Hash,
    /// By their absolute path. That of the root is empty.
    objects: BTreeMap<String, Object>,
}

#[pymethods]
impl Hdf5Scan {
    /// Files of one structure differ only in their data and in the values of plain attributes.
    fn get_structure(&self) -> &[u8] {
        self.structure.as_bytes()
    }

    /// Returns the layout message of the dataset at `path`.
    fn get_layout(&self, path: &str) -> Option<&[u8]> {
        Some(&self.objects.get(path)?.layout)
    }

    /// Returns the plain attributes that differ from those of `old`, which has the same structure.
    fn list_changes<'py>(&self, py: Python<'py>, old: &Self) -> PyResult<Vec<Change<'py>>> {
        if old.structure != self.structure {
            return Err(PyValueError::new_err("the files differ in their structure"));
        }
        let convert = |attribute: &Attribute| {
            let data = attribute.data.iter().map(|item| PyBytes::new(py, item));
            let datatype = PyBytes::new(py, &attribute.datatype);
            (datatype, attribute.shape.clone(), data.collect())
        };
        let mut changes = Vec::new();
        for ((path, new), old) in self.objects.iter().zip(old.objects.values()) {
            for (new, old) in new.plain_attributes.iter().zip(&old.plain_attributes) {
                if new != old {
                    changes.push((path.clone(), new.name.clone(), convert(old), convert(new)));
                }
            }
        }
        Ok(changes)
    }
}

/// Scans a file of `size` bytes. Raises `ValueError` if it has anything unknown or invalid.
///
/// `read(offset, length)` gets multiples of `block_bytes`, up to the end of the file. If it returns
/// `None`, the scan goes on with the other objects, so that the caller learns of as many missing
/// blocks as possible, and returns `None` too. An attribute is plain unless it starts with an
/// underscore or is in `structural_names`.
#[pyfunction]
pub fn scan_hdf5(
    read: Bound<'_, PyAny>,
    size: u64,
    block_bytes: std::num::NonZeroU64,
    structural_names: Vec<String>,
) -> PyResult<Option<Hdf5Scan>> {
    match scan_file(&mut Source::new(read, size, block_bytes), &structural_names) {
        Ok(scan) => Ok(Some(scan)),
        Err(Error::Missing) => Ok(None),
        Err(Error::Unknown) => Err(PyValueError::new_err("the file has unknown HDF5 metadata")),
        Err(Error::Python(error)) => Err(error),
    }
}

fn scan_file(source: &mut Source, structural_names: &[String]) -> Result<Hdf5Scan, Error> {
    let mut hasher = blake3::Hasher::new();
    let root = parse_superblock(source, &mut hasher)?;
    let mut paths = HashMap::from([(root, String::new())]);
    let (mut pending, mut objects, mut is_complete) = (vec![root], BTreeMap::new(), true);
    while let Some(address) = pending.pop() {
        let object = match parse_object(source, address, structural_names) {
            Err(Error::Missing) => {
                is_complete = false;
                continue;
            }
            result => result?,
        };
        let path = paths[&address].clone();
        for (name, member) in &object.members {
            source.count_bytes(path.len() as u64)?;
            require(paths.insert(*member, format!("{path}/{name}")).is_none())?;
            pending.push(*member);
        }
        require(objects.insert(path, object).is_none())?;
    }
    if !is_complete {
        return Err(Error::Missing);
    }
    for (path, object) in &objects {
        hash_field(&mut hasher, path.as_bytes());
        hash_field(&mut hasher, &object.description);
        for address in &object.references {
            let target = paths.get(address).ok_or(Error::Unknown)?;
            hash_field(&mut hasher, target.as_bytes());
        }
    }
    let structure = hasher.finalize();
    Ok(Hdf5Scan { structure, objects })
}

fn hash_field(hasher: &mut blake3::Hasher, field: &[u8]) {
    hasher.update(&field.len().to_le_bytes()).update(field);
}

/// Hashes the fields up to the consistency flags, and returns the address of the root group.
fn parse_superblock(source: &mut Source, hasher: &mut blake3::Hasher) -> Result<u64, Error> {
    let content = source.read(0, 72)?;
    // The offsets of the field sizes, of the base address, of the driver information or the
    // extension, and of the root.
    let (sizes, base, extension, root) = match content[8] {
        0 => (13, 24, 48, 64),
        2 | 3 => (9, 12, 20, 36),
        _ => return Err(Error::Unknown),
    };
    require(content.starts_with(SIGNATURE) && content[sizes..sizes + 2] == [8, 8])?;
    require(content.parse_integer(base, 8)? == 0)?;
    require(content.parse_integer(extension, 8)? == UNDEFINED_ADDRESS)?;
    require(content.parse_integer(base + 16, 8)? <= source.size)?;
    hash_field(hasher, &content[..base]);
    content.parse_integer(root, 8)
}
