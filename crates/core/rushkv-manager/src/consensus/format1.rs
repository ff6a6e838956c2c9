//! Reads the state file and the log records of format 1. See [`crate::state::format1`] for the rules.

use std::sync::Arc;

use rushkv_log::LogPosition;
use rushkv_types::WallTime;
use rushkv_types::frame::append_value;
use serde::Deserialize;

use super::raft::{self, Entry, HardState, LogPoint};
use crate::state::{Command, ManagerId, format1};

#[derive(Deserialize)]
struct Image {
    id: ManagerId,
    hard_state: HardState,
    is_damaged: bool,
    applied: LogPoint,
    state: Box<format1::ClusterState>,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Record {
    Image(Image),
    Append { hard_state: HardState, entries: Vec<Entry> },
}

/// Decodes the body of a state file.
pub fn decode_state_file(body: &[u8]) -> postcard::Result<(LogPosition, raft::Image)> {
    let (position, image) = postcard::from_bytes(body)?;
    Ok((position, convert_image(image)?))
}

/// Decodes a log record.
pub fn decode_record(bytes: &[u8]) -> postcard::Result<raft::Record> {
    Ok(match postcard::from_bytes(bytes)? {
        Record::Image(image) => raft::Record::Image(convert_image(image)?),
        Record::Append { hard_state, entries } => {
            raft::Record::Append { hard_state, entries: convert_entries(entries)? }
        }
    })
}

fn convert_image(image: Image) -> postcard::Result<raft::Image> {
    let Image { id, hard_state, is_damaged, applied, state, entries } = image;
    let (state, entries) = (Arc::new((*state).into()), convert_entries(entries)?);
    Ok(raft::Image { id, hard_state, is_damaged, applied, state, entries })
}

fn convert_entries(mut entries: Vec<Entry>) -> postcard::Result<Vec<Entry>> {
    for entry in entries.iter_mut().filter(|entry| !entry.payload.is_empty()) {
        let (time, command): (WallTime, format1::Command) = postcard::from_bytes(&entry.payload)?;
        entry.payload.clear();
        append_value(&mut entry.payload, &(time, Command::from(command)));
    }
    Ok(entries)
}
