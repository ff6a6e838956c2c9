//! Feeds arbitrary bytes to every decoder of the product. A panic is the failure.
//!
//! `tests/malformed_input.rs` calls these functions with seeded random input, and the targets in `fuzz/` call them
//! from a coverage-guided fuzzer. Random bytes almost never pass the checks of ids, epochs and checksums, so the
//! input for nodes and logs describes an edit of valid data from a simulated run.

use rushkv_log::SECTOR_BYTES;
use rushkv_resp::native::{ClientFrame, parse_client_frame, parse_expired_reply, parse_server_frame};
use rushkv_resp::{ParsedRequest, ReplyFramer, RequestParser, parse_reply, split_arguments};
use rushkv_types::Random;

use crate::driver::{Device, Endpoint, MILLISECOND};
use crate::simulation::Simulation;
use crate::swarm::draw_plan;
use crate::trace::{Recorder, Recording};

/// The number of inputs after which a [`NodeFuzzer`] continues with the cluster of the next seed.
const INPUTS_PER_CLUSTER: u64 = 2_000;

/// Parses `input` as a stream of requests that arrives in fragments, and as a reply.
pub fn parse_resp_input(input: &[u8]) {
    let [fragment_bytes, max_request_bytes, stream @ ..] = input else { return };
    let mut parser = RequestParser::new(16 + 8 * usize::from(*max_request_bytes));
    let (mut start, mut end) = (0, 0);
    while let Ok(parsed) = parser.parse_request(&stream[start..end]) {
        match parsed {
            ParsedRequest::Incomplete if end == stream.len() => break,
            ParsedRequest::Incomplete => end = stream.len().min(end + 1 + usize::from(*fragment_bytes)),
            ParsedRequest::Request { length, frame } => {
                assert!(!split_arguments(&frame).is_empty(), "a request has no argument");
                start += length;
            }
            ParsedRequest::Skipped { length } | ParsedRequest::Oversized { length, .. } => start += length,
        }
    }
    if let Ok(Some((_, length))) = parse_reply(stream) {
        assert_eq!(ReplyFramer::default().find_reply_length(stream).ok(), Some(Some(length)));
    }
}

/// Parses `input` as a frame of the native protocol, in both directions.
pub fn parse_native_input(input: &[u8]) {
    if let Ok(Some((frame, length))) = parse_client_frame(input) {
        assert!(length <= input.len(), "a frame of {length} bytes exceeds the input");
        if let ClientFrame::Call(call) = frame {
            assert!(call.watches.count() <= length, "a call has more watches than bytes");
        }
    }
    if let Ok(Some((_, length))) = parse_server_frame(input) {
        assert!(length <= input.len(), "a frame of {length} bytes exceeds the input");
    }
    parse_expired_reply(input);
}

/// Replaces a range of `bytes`. `edit` holds the offset, the length of the range, and the replacement.
fn apply_edit(bytes: &mut Vec<u8>, edit: &[u8]) {
    let [offset, length, replacement @ ..] = edit else { return };
    let start = usize::from(*offset) % (bytes.len() + 1);
    let end = if *length == u8::MAX { bytes.len() } else { bytes.len().min(start + usize::from(*length)) };
    bytes.splice(start..end, replacement.iter().copied());
}

/// Runs the plan of `seed` up to a random time in its fault phase.
fn create_simulation(seed: u64) -> Simulation {
    let plan = draw_plan(seed);
    let mut simulation = Simulation::new(&plan, Recording::Nothing, &Recorder::default());
    simulation.world.sample_frames = Some(Default::default());
    let machine_count = simulation.world.machines.len();
    let result = simulation.start_nodes(machine_count).and_then(|()| {
        simulation.create_cluster(&plan, machine_count)?;
        let start_time = simulation.world.now;
        simulation.clients.set_load_enabled(&mut simulation.world, true);
        simulation
            .injector
            .begin_fault_phase(&mut simulation.world, start_time + plan.fault_phase_ms * MILLISECOND);
        simulation.run_until(start_time + Random::new(seed).draw_between(200, 2_000) * MILLISECOND)
    });
    result.unwrap_or_else(|violation| panic!("seed {seed} failed before any input: {violation}"));
    simulation
}

/// Applies edits to the frames and the disks of simulated nodes.
#[derive(Default)]
pub struct NodeFuzzer {
    simulation: Option<Simulation>,
    input_count: u64,
}

impl NodeFuzzer {
    /// Creates a fuzzer whose first cluster is that of `seed`.
    pub fn new(seed: u64) -> Self {
        Self { simulation: None, input_count: seed * INPUTS_PER_CLUSTER }
    }

    fn get_simulation(&mut self) -> &mut Simulation {
        if self.input_count.is_multiple_of(INPUTS_PER_CLUSTER) {
            self.simulation = None;
        }
        let seed = self.input_count / INPUTS_PER_CLUSTER;
        self.input_count += 1;
        self.simulation.get_or_insert_with(|| create_simulation(seed))
    }

    /// Edits a frame that a server, or else a manager, has received, and runs one turn of that node with it.
    /// Returns whether the node dropped the frame as invalid.
    pub fn deliver_edited_frame(&mut self, is_for_server: bool, input: &[u8]) -> bool {
        let [selector, edit @ ..] = input else { return false };
        let Simulation { world, cluster, .. } = self.get_simulation();
        let is_candidate = |machine: Endpoint| {
            cluster.get_servers().contains(&machine) == is_for_server && cluster.nodes[machine].is_some()
        };
        let samples = world.sample_frames.iter().flatten().filter(|((machine, _), _)| is_candidate(*machine));
        let index = usize::from(*selector) * samples.clone().count() / 256;
        let Some((machine, mut frame)) = samples
            .map(|(key, frame)| (key.0, frame))
            .nth(index)
            .map(|(machine, frame)| (machine, frame.clone()))
        else {
            return false;
        };
        apply_edit(&mut frame, edit);
        world.probe_hits.clear();
        if world
            .run_turn_with_frame(machine, cluster.get_node(machine).expect("the node runs"), &frame)
            .is_some()
        {
            cluster.nodes[machine] = None;
        }
        world.probe_hits.iter().any(|hit| {
            matches!(
                hit.name,
                "replication_invalid_frame" | "replication_unknown_message_ignored" | "manager_frame_invalid"
            )
        })
    }

    /// Edits one sector of a copy of a node's disk, and runs the node's recovery on it. An odd first byte selects
    /// an edit of the payload of a batch whose checksums are then corrected. Returns whether recovery failed.
    pub fn recover_edited_disk(&mut self, input: &[u8]) -> bool {
        let [mode, machine, sector, edit @ ..] = input else { return false };
        let Simulation { world, cluster, .. } = self.get_simulation();
        let machine = usize::from(*machine) % world.machines.len();
        let device = world.machines[machine].device.create_durable_image();
        edit_sector(&device, *sector, mode % 2 == 1, edit);
        cluster.open_node(world, machine, device.get_storage(), 1).is_err()
    }
}

fn edit_sector(device: &Device, selector: u8, corrects_checksums: bool, edit: &[u8]) {
    let mut filesystem = device.filesystem.borrow_mut();
    let mut sectors = Vec::new();
    for (name, _) in filesystem.list_files() {
        let contents = filesystem.get_contents(&name).expect("the file was just listed");
        let used = contents.chunks(SECTOR_BYTES).enumerate().filter(|(_, sector)| sector[0] != 0);
        sectors.extend(used.map(|(index, sector)| (name.clone(), index * SECTOR_BYTES, sector.to_vec())));
    }
    let Some((name, offset, mut sector)) = sectors.get(usize::from(selector) * sectors.len() / 256).cloned()
    else {
        return;
    };
    if !(corrects_checksums
        && rushkv_log::edit_batch(&name, offset as u64, &mut sector, |payload| apply_edit(payload, edit)))
    {
        apply_edit(&mut sector, edit);
    }
    filesystem.write_at(&name, offset, &sector);
}
