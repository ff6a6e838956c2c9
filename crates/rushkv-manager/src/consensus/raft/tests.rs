//! Raft alone, with disks that sync at once and messages that a test delivers.

use std::collections::BTreeMap;

use rushkv_types::{ClusterId, Duration, Instant, Random};

use super::{Image, LogPoint, Raft};
use crate::state::{ClusterState, Command, Effects, InitialSize, ManagerChange, ManagerId, is_voter};

const TICK: Duration = Duration::from_millis(20);

struct Group {
    nodes: BTreeMap<ManagerId, Raft>,
    now: Instant,
}

impl Group {
    /// Returns the voters `1..=voter_count` and one learner, led by manager 1.
    fn create(voter_count: u64) -> Self {
        let mut state = ClusterState::create_cluster(ClusterId(1), InitialSize::default(), 1, "1".to_owned());
        for id in 2..=voter_count + 1 {
            ManagerChange::AddLearner(id, id.to_string()).apply_to(&mut state.managers);
            state.managers.get_mut(&id).unwrap().is_voter = id <= voter_count;
        }
        let create_node = |id| {
            let image = Image::from_state(id, LogPoint { term: 1, index: 1 }, state.clone());
            (id, Raft::new(image, TICK, Random::new(id)))
        };
        let mut group = Self { nodes: (1..=voter_count + 1).map(create_node).collect(), now: Instant::ZERO };
        group.nodes.get_mut(&1).unwrap().start_election(false, Instant::ZERO);
        group.run_rounds(10, |_, _| true);
        assert_eq!(group.find_leader(), Some(1));
        group
    }

    /// Each round takes a tick, and delivers the messages of the links for which `is_connected` holds.
    fn run_rounds(&mut self, round_count: usize, is_connected: impl Fn(ManagerId, ManagerId) -> bool) {
        for _ in 0..round_count {
            self.now += TICK;
            let mut messages = Vec::new();
            for (&id, node) in &mut self.nodes {
                node.run_timers(true, self.now);
                node.send_new_entries(self.now);
                node.log.take_record();
                node.record_sync(node.log.get_last());
                node.log.apply_entries(4, &mut Effects::default()).unwrap();
                messages.extend(node.outbox.drain(..).map(|message| (id, message)));
            }
            for (sender, message) in messages {
                assert!(message.is_valid(), "{message:?}");
                let receiver = message.receiver;
                if let Some(node) = self.nodes.get_mut(&receiver).filter(|_| is_connected(sender, receiver)) {
                    node.handle_message(sender, message, self.now);
                }
            }
        }
    }

    fn propose_change(&mut self, leader: ManagerId, change: ManagerChange) -> Option<u64> {
        self.nodes.get_mut(&leader).unwrap().propose_command(0, &Command::ChangeManagers(change))
    }

    fn find_leader(&self) -> Option<ManagerId> {
        let leaders = self.nodes.iter().filter(|(_, node)| node.is_leader());
        leaders.max_by_key(|(_, node)| node.get_term()).map(|(id, _)| *id)
    }
}

#[test]
fn survivors_elect_a_leader_if_either_holds_the_promotion() {
    for holders in [&[2][..], &[3], &[2, 3]] {
        let mut group = Group::create(2);
        group.propose_change(1, ManagerChange::Promote(3)).unwrap();
        group.run_rounds(1, |_, receiver| holders.contains(&receiver));
        group.nodes.remove(&1);
        group.run_rounds(60, |_, _| true);
        assert!(group.find_leader().is_some(), "holders {holders:?}");
        assert!(group.nodes.values().all(|node| is_voter(&node.log.get_state().managers, 3)));
    }
}

#[test]
fn truncated_membership_change_is_undone() {
    let mut group = Group::create(3);
    group.propose_change(1, ManagerChange::Promote(4)).unwrap();
    assert_eq!(group.propose_change(1, ManagerChange::Remove(2)), None);
    group.run_rounds(60, |sender, receiver| sender != 1 && receiver != 1);
    assert!(is_voter(group.nodes[&1].log.get_members(), 4));
    group.run_rounds(20, |_, _| true);
    assert_ne!(group.find_leader(), Some(1));
    assert!(group.nodes.values().all(|node| !is_voter(node.log.get_members(), 4)));
}

#[test]
fn promotion_needs_a_majority_of_the_new_voters() {
    let mut group = Group::create(3);
    let index = group.propose_change(1, ManagerChange::Promote(4)).unwrap();
    group.run_rounds(5, |sender, receiver| sender.max(receiver) <= 2);
    assert!(group.nodes[&1].log.get_applied().index < index);
    group.run_rounds(8, |sender, receiver| sender != 3 && receiver != 3);
    assert_eq!(group.nodes[&1].log.get_applied().index, index);
}

#[test]
fn manager_that_returns_from_a_split_does_not_depose_the_leader() {
    let mut group = Group::create(3);
    let term = group.nodes[&1].get_term();
    group.run_rounds(100, |sender, receiver| sender.min(receiver) != 1 || sender.max(receiver) != 3);
    group.run_rounds(20, |_, _| true);
    assert_eq!((group.find_leader(), group.nodes[&3].get_term()), (Some(1), term));
}
