//! Reads the state file and the log records of format 1. See [`crate::state::format1`] for the rules.

use std::sync::Arc;

use rushkv_log::LogPosition;
use rushkv_types::WallTime;
use rushkv_types::frame::append_value;
use serde::Deserialize;

use super::storage::{Ballot, LogPoint};
use super::wire::StoredEntry;
use super::{durability, storage};
use crate::state::{Command, ManagerId, format1};

#[derive(Deserialize)]
struct Image {
    id: ManagerId,
    ballot: Ballot,
    is_damaged: bool,
    applied: LogPoint,
    state: Box<format1::ClusterState>,
    entries: Vec<StoredEntry>,
}

#[derive(Deserialize)]
enum Record {
    Image(Image),
    Append { ballot: Ballot, entries: Vec<StoredEntry> },
}

/// Decodes the body of a state file.
pub fn decode_state_file(body: &[u8]) -> postcard::Result<(LogPosition, storage::Image)> {
    let (position, image) = postcard::from_bytes(body)?;
    Ok((position, convert_image(image)?))
}

/// Decodes a log record.
pub fn decode_record(bytes: &[u8]) -> postcard::Result<durability::Record> {
    Ok(match postcard::from_bytes(bytes)? {
        Record::Image(image) => durability::Record::Image(convert_image(image)?),
        Record::Append { ballot, entries } => {
            durability::Record::Append { ballot, entries: convert_entries(entries)? }
        }
    })
}

fn convert_image(image: Image) -> postcard::Result<storage::Image> {
    let Image { id, ballot, is_damaged, applied, state, entries } = image;
    let (state, entries) = (Arc::new((*state).into()), convert_entries(entries)?);
    Ok(storage::Image { id, ballot, is_damaged, applied, state, entries })
}

fn convert_entries(mut entries: Vec<StoredEntry>) -> postcard::Result<Vec<StoredEntry>> {
    for entry in entries.iter_mut().filter(|entry| !entry.payload.is_empty()) {
        let (time, command): (WallTime, format1::Command) = postcard::from_bytes(&entry.payload)?;
        entry.payload.clear();
        append_value(&mut entry.payload, &(time, Command::from(command)));
    }
    Ok(entries)
}
