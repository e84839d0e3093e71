//! The headers of groups and datasets, and their messages.

use std::collections::BTreeMap;

use super::containers::{FractalHeap, list_records, read_global_object};
use super::source::{Error, Fields, Source, UNDEFINED_ADDRESS, require};

// The types of messages.
const NIL: u64 = 0;
const DATASPACE: u64 = 1;
const LINK_INFO: u64 = 2;
const DATATYPE: u64 = 3;
const OLD_FILL_VALUE: u64 = 4;
const FILL_VALUE: u64 = 5;
const LINK: u64 = 6;
const LAYOUT: u64 = 8;
const GROUP_INFO: u64 = 10;
const FILTERS: u64 = 11;
const ATTRIBUTE: u64 = 12;
const CONTINUATION: u64 = 16;
const MODIFICATION_TIME: u64 = 18;
const ATTRIBUTE_INFO: u64 = 21;
const SHARED_FLAG: u64 = 2;

// The classes of datatypes.
const INTEGER: u64 = 0;
const FLOAT: u64 = 1;
const STRING: u64 = 3;
const COMPOUND: u64 = 6;
const REFERENCE: u64 = 7;
const ENUM: u64 = 8;
const VARIABLE_LENGTH: u64 = 9;

#[derive(PartialEq)]
pub struct Attribute {
    pub name: String,
    pub datatype: Vec<u8>,
    pub shape: Vec<u64>,
    /// One item for each element if the elements have addresses, and otherwise one for all.
    pub data: Vec<Vec<u8>>,
}

/// A group or a dataset.
#[derive(Default)]
pub struct Object {
    /// All of its metadata, except addresses and the values of `plain_attributes`.
    pub description: Vec<u8>,
    /// In the order of their names.
    pub plain_attributes: Vec<Attribute>,
    /// The addresses of the objects in its attributes, which relate datasets to dimension scales.
    pub references: Vec<u64>,
    pub members: Vec<(String, u64)>,
    pub layout: Vec<u8>,
}

impl Object {
    fn append_field(&mut self, tag: u64, field: &[u8]) {
        self.description.push(tag as u8);
        self.description.extend(field.len().to_le_bytes());
        self.description.extend(field);
    }
}

pub fn parse_object(
    source: &mut Source,
    address: u64,
    structural_names: &[String],
) -> Result<Object, Error> {
    let (mut object, mut fields) = (Object::default(), BTreeMap::new());
    let (mut attribute_messages, mut link_messages) = (Vec::new(), Vec::new());
    for (message_type, content) in list_messages(source, address)? {
        match message_type {
            ATTRIBUTE => attribute_messages.push(content),
            LINK => link_messages.push(content),
            ATTRIBUTE_INFO => attribute_messages.extend(list_dense(source, &content, ATTRIBUTE)?),
            LINK_INFO => {
                link_messages.extend(list_dense(source, &content, LINK)?);
                fields.insert(LINK_INFO, content.get_range(0, 2)?.to_vec());
            }
            LAYOUT => {
                fields.insert(LAYOUT, describe_layout(&content)?);
                object.layout = content;
            }
            DATASPACE | DATATYPE | OLD_FILL_VALUE | FILL_VALUE | FILTERS => {
                require(fields.insert(message_type, content).is_none())?;
            }
            GROUP_INFO | MODIFICATION_TIME => {}
            _ => return Err(Error::Unknown),
        }
    }
    if let Some(datatype) = fields.get(&DATATYPE)
        && get_class(datatype, 0)? == VARIABLE_LENGTH
    {
        // Such a fill value is an address. Only h5py reads it, from each file.
        fields.retain(|key, _| ![OLD_FILL_VALUE, FILL_VALUE].contains(key));
    }
    for (message_type, content) in &fields {
        object.append_field(*message_type, content);
    }
    link_messages.sort();
    for message in &link_messages {
        let (name, end) = parse_link_name(message)?;
        object.append_field(LINK, &message[..end]);
        object.members.push((name, message.parse_integer(end, 8)?));
    }
    let attributes = attribute_messages.iter();
    let attributes = attributes.map(|message| parse_attribute(source, message));
    let mut attributes = attributes.collect::<Result<Vec<_>, _>>()?;
    attributes.sort_by(|left, right| left.0.name.cmp(&right.0.name));
    for (attribute, references) in attributes {
        object.append_field(ATTRIBUTE, attribute.name.as_bytes());
        let is_structural =
            attribute.name.starts_with('_') || structural_names.contains(&attribute.name);
        if references.is_none() && !is_structural {
            object.plain_attributes.push(attribute);
            continue;
        }
        object.references.extend(references.unwrap_or_default());
        let shape = Vec::from_iter(attribute.shape.iter().flat_map(|n| n.to_le_bytes()));
        for field in [&attribute.datatype, &shape]
            .into_iter()
            .chain(&attribute.data)
        {
            object.append_field(NIL, field);
        }
    }
    Ok(object)
}

/// Returns the type and the content of each message of an object header.
fn list_messages(source: &mut Source, address: u64) -> Result<Vec<(u64, Vec<u8>)>, Error> {
    let prefix = source.read(address, 16)?;
    let (is_version_1, flags) = (prefix[0] == 1, prefix[5]);
    let (type_bytes, header_bytes, first_chunk) = if is_version_1 {
        (2, 8, source.read(address + 16, prefix.parse_size(8, 4)?)?)
    } else {
        require(prefix.starts_with(b"OHDR\x02"))?;
        let count_optional = |flag: u8, length: u64| if flags & flag == 0 { 0 } else { length };
        let start = address + 6 + count_optional(32, 16) + count_optional(16, 4);
        let size = source.read(start, 1 << (flags & 3))?;
        let chunk = source.read(start + size.len() as u64, size.parse_size(0, size.len())?)?;
        (1, 4 + count_optional(4, 2) as usize, chunk)
    };
    let (mut chunks, mut messages) = (vec![first_chunk], Vec::new());
    while let Some(chunk) = chunks.pop() {
        let mut offset = 0;
        while offset + header_bytes <= chunk.len() {
            let message_type = chunk.parse_integer(offset, type_bytes)?;
            let length = chunk.parse_size(offset + type_bytes, 2)?;
            require(chunk.parse_integer(offset + type_bytes + 2, 1)? & SHARED_FLAG == 0)?;
            let content = chunk.get_range(offset + header_bytes, length)?;
            offset += header_bytes + length;
            if message_type == CONTINUATION {
                let mut next =
                    source.read(content.parse_integer(0, 8)?, content.parse_size(8, 8)?)?;
                if !is_version_1 {
                    // The signature precedes the messages, and a checksum follows them.
                    require(next.starts_with(b"OCHK") && next.len() >= 8)?;
                    next = next[4..next.len() - 4].to_vec();
                }
                chunks.push(next);
            } else if message_type != NIL {
                source.count_bytes(0)?;
                messages.push((message_type, content.to_vec()));
            }
        }
    }
    Ok(messages)
}

/// Returns the messages of `message_type` in the heap that the message `info` describes.
fn list_dense(source: &mut Source, info: &[u8], message_type: u64) -> Result<Vec<Vec<u8>>, Error> {
    let is_attribute = message_type == ATTRIBUTE;
    let offset = match (info.parse_integer(1, 1)? & 1 != 0, is_attribute) {
        (false, _) => 2,
        (true, true) => 4,
        (true, false) => 10,
    };
    let heap = match info.parse_integer(offset, 8)? {
        UNDEFINED_ADDRESS => return Ok(Vec::new()),
        address => FractalHeap::open(source, address)?,
    };
    let records = list_records(source, info.parse_integer(offset + 8, 8)?)?;
    let read_message = |record: &Vec<u8>| {
        if is_attribute {
            require(record.parse_integer(8, 1)? & SHARED_FLAG == 0)?;
        }
        heap.read_object(
            source,
            if is_attribute {
                &record[..8]
            } else {
                &record[4..]
            },
        )
    };
    records.iter().map(read_message).collect()
}

/// Returns the name of a hard link, and the offset of its address.
fn parse_link_name(message: &[u8]) -> Result<(String, usize), Error> {
    let flags = message.parse_size(1, 1)?;
    require(message[0] == 1 && flags & 8 == 0)?;
    let start = 2 + 8 * usize::from(flags & 4 != 0) + usize::from(flags & 16 != 0);
    let length_bytes = 1 << (flags & 3);
    let name = message.get_range(
        start + length_bytes,
        message.parse_size(start, length_bytes)?,
    )?;
    Ok((parse_text(name)?, start + length_bytes + name.len()))
}

fn parse_text(bytes: &[u8]) -> Result<String, Error> {
    let text = str::from_utf8(bytes).map_err(|_| Error::Unknown)?;
    Ok(text.trim_end_matches('\0').to_owned())
}

fn get_class(datatype: &[u8], offset: usize) -> Result<u64, Error> {
    Ok(datatype.parse_integer(offset, 1)? & 15)
}

/// Also returns the addresses of the objects that the attribute refers to, if its type has any.
fn parse_attribute(
    source: &mut Source,
    message: &[u8],
) -> Result<(Attribute, Option<Vec<u64>>), Error> {
    let version = message.parse_size(0, 1)?;
    require((1..=3).contains(&version) && message.parse_size(1, 1)? == 0)?;
    let mut offset = if version == 3 { 9 } else { 8 };
    let mut take_field = |size_offset| {
        let field = message.get_range(offset, message.parse_size(size_offset, 2)?)?;
        offset += field
            .len()
            .next_multiple_of(if version == 1 { 8 } else { 1 });
        Ok(field)
    };
    let (name, datatype, dataspace) = (take_field(2)?, take_field(4)?, take_field(6)?);
    let (name, shape) = (parse_text(name)?, parse_shape(dataspace)?);
    let element_bytes = datatype.parse_size(4, 4)?;
    let length = (shape.iter()).fold(element_bytes, |n, &length| {
        n.saturating_mul(length as usize)
    });
    let content = message.get_range(offset, length)?;
    let (mut data, mut references) = (Vec::new(), None);
    match get_class(datatype, 0)? {
        INTEGER | FLOAT | STRING | ENUM => data.push(content.to_vec()),
        // Each element has the address of a dataset, and the index of one of its axes.
        COMPOUND if name == "REFERENCE_LIST" && element_bytes > 0 => {
            for element in content.chunks(element_bytes) {
                let addresses: &mut Vec<_> = references.get_or_insert_default();
                addresses.push(element.parse_integer(0, 8)?);
                data.push(element.get_range(8, 4)?.to_vec());
            }
        }
        VARIABLE_LENGTH if element_bytes == 16 => {
            for element in content.chunks(element_bytes) {
                let (heap, index) = (element.parse_integer(4, 8)?, element.parse_integer(12, 4)?);
                data.push(match element.parse_size(0, 4)? {
                    0 => Vec::new(),
                    _ => read_global_object(source, heap, index)?,
                });
            }
            if datatype.parse_integer(1, 1)? & 15 != 1 {
                require(get_class(datatype, 8)? == REFERENCE)?;
                let addresses = data.iter().flat_map(|item| item.chunks(8));
                let addresses = addresses.map(|address| address.parse_integer(0, 8));
                references = Some(addresses.collect::<Result<_, _>>()?);
                data.iter_mut().for_each(|item| item.fill(0));
            }
        }
        _ => return Err(Error::Unknown),
    }
    let attribute = Attribute {
        name,
        datatype: datatype.to_vec(),
        shape,
        data,
    };
    Ok((attribute, references))
}

/// The shape of a dataspace without elements is `[0]`.
fn parse_shape(dataspace: &[u8]) -> Result<Vec<u64>, Error> {
    let start = match *dataspace.get_range(0, 4)? {
        [2, _, _, 2] => return Ok(vec![0]),
        [1, ..] => 8,
        [2, ..] => 4,
        _ => return Err(Error::Unknown),
    };
    let axes = 0..usize::from(dataspace[1]);
    axes.map(|axis| dataspace.parse_integer(start + 8 * axis, 8))
        .collect()
}

/// Returns the part of a layout message that has no address and no data.
fn describe_layout(message: &[u8]) -> Result<Vec<u8>, Error> {
    const CHUNKED: u8 = 2;
    Ok(match *message {
        [version @ 3..=5, class @ 0..CHUNKED, ..] => vec![version, class],
        [3, CHUNKED, rank, ..] => {
            [&message[..3], message.get_range(11, 4 * usize::from(rank))?].concat()
        }
        [4 | 5, CHUNKED, _, rank, length_bytes, ..] => {
            let length = 6 + usize::from(rank) * usize::from(length_bytes);
            message.get_range(0, length)?.to_vec()
        }
        _ => return Err(Error::Unknown),
    })
}
