//! Raft alone, with disks that sync at once and messages that a test delivers.

use std::collections::BTreeMap;

use rushkv_types::{ClusterId, Duration, Instant, Random};

use super::{Content, Image, LogPoint, Message, Raft};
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
fn leaders_that_all_stall_rarely_change_and_a_dead_one_is_later_replaced_at_the_usual_speed() {
    let mut group = Group::create(5);
    for _ in 0..100 {
        let leader = group.find_leader();
        group.run_rounds(20, |sender, receiver| ![Some(sender), Some(receiver)].contains(&leader));
        group.run_rounds(10, |_, _| true);
    }
    group.run_rounds(1500, |_, _| true);
    let leader = group.find_leader().unwrap();
    assert!(group.nodes[&leader].get_term() < 25, "term {}", group.nodes[&leader].get_term());

    group.nodes.remove(&leader);
    group.run_rounds(18, |_, _| true);
    assert!(group.find_leader().is_some());
}

#[test]
fn manager_that_returns_from_a_split_does_not_depose_the_leader() {
    let mut group = Group::create(3);
    let term = group.nodes[&1].get_term();
    group.run_rounds(100, |sender, receiver| sender.min(receiver) != 1 || sender.max(receiver) != 3);
    group.run_rounds(20, |_, _| true);
    assert_eq!((group.find_leader(), group.nodes[&3].get_term()), (Some(1), term));
}

/// A group whose messages are lost, duplicated and reordered, and whose managers restart from their synced images.
struct FaultyGroup {
    group: Group,
    random: Random,
    images: BTreeMap<ManagerId, Image>,
    /// The sender and the encoded message.
    network: Vec<(ManagerId, Vec<u8>)>,
    leaders_by_term: BTreeMap<u64, ManagerId>,
    committed_terms: BTreeMap<u64, u64>,
}

impl FaultyGroup {
    fn run_step(&mut self) {
        let (id, now) = (self.random.draw_between(1, self.images.len() as u64), self.group.now);
        let node = self.group.nodes.get_mut(&id).unwrap();
        match self.random.draw_below(100) {
            0 => *node = Raft::new(self.images[&id].clone(), TICK, self.random.fork_stream()),
            1..=2 if !node.is_leader() && node.is_own_voter() => node.start_election(true, now),
            3..=8 => self.group.now += TICK,
            9..=12 => drop(node.propose_command(0, &Command::ProbeDisk)),
            13..=18 => {
                // A removed manager joins again under its old id, which Raft permits while it keeps its disk.
                let other = self.random.draw_between(1, self.images.len() as u64);
                let change = match node.log.get_members().get(&other) {
                    _ if other == id => return,
                    None => ManagerChange::AddLearner(other, other.to_string()),
                    Some(record) if record.is_voter => ManagerChange::Remove(other),
                    Some(_) => ManagerChange::Promote(other),
                };
                node.propose_command(0, &Command::ChangeManagers(change));
            }
            19..=45 => self.run_turn(id),
            _ => self.deliver_message(),
        }
    }

    /// Syncs the disk, and then sends the messages.
    fn run_turn(&mut self, id: ManagerId) {
        let node = self.group.nodes.get_mut(&id).unwrap();
        node.run_timers(true, self.group.now);
        node.send_new_entries(self.group.now);
        if node.log.take_record().is_some() {
            self.images.insert(id, node.log.build_image());
        }
        node.record_sync(node.log.get_last());
        if node.is_leader() {
            assert_eq!(
                *self.leaders_by_term.entry(node.get_term()).or_insert(id),
                id,
                "two leaders in one term"
            );
        }
        for index in node.log.get_applied().index..=node.log.get_hard_state().commit_index {
            let term = node.log.find_point(index).unwrap().term;
            assert_eq!(*self.committed_terms.entry(index).or_insert(term), term, "entry {index} has changed");
        }
        node.log.apply_entries(2, &mut Effects::default()).unwrap();
        self.network
            .extend(node.outbox.drain(..).map(|message| (id, postcard::to_stdvec(&message).unwrap())));
    }

    fn deliver_message(&mut self) {
        if self.network.is_empty() {
            return;
        }
        let index = self.random.draw_below(self.network.len() as u64) as usize;
        let is_duplicated = self.random.draw_chance(1, 10);
        let (sender, bytes) =
            if is_duplicated { self.network[index].clone() } else { self.network.swap_remove(index) };
        let message: Message = postcard::from_bytes(&bytes).unwrap();
        assert!(message.is_valid(), "{message:?}");
        if !self.random.draw_chance(1, 4) {
            self.group.nodes.get_mut(&message.receiver).unwrap().handle_message(
                sender,
                message,
                self.group.now,
            );
        }
    }
}

#[test]
fn random_faults_and_membership_changes_keep_one_leader_per_term_and_one_log() {
    let mut commit_count = 0;
    for seed in 0..300 {
        println!("seed {seed}");
        let group = Group::create(2 + seed % 3);
        let mut faulty_group = FaultyGroup {
            images: group.nodes.iter().map(|(id, node)| (*id, node.log.build_image())).collect(),
            group,
            random: Random::new(seed),
            network: Vec::new(),
            leaders_by_term: BTreeMap::new(),
            committed_terms: BTreeMap::new(),
        };
        (0..10_000).for_each(|_| faulty_group.run_step());
        commit_count += faulty_group.committed_terms.len();
    }
    assert!(commit_count > 3_000, "only {commit_count} entries committed");
}

#[test]
fn entry_of_an_earlier_term_commits_only_with_one_of_the_current_term() {
    let mut group = Group::create(3);
    let leader = group.nodes.get_mut(&1).unwrap();
    let index = leader.propose_command(0, &Command::ProbeDisk).unwrap();
    leader.start_election(false, group.now);
    let term = leader.get_term();
    leader.handle_message(2, Message { receiver: 1, term, content: Content::VoteGranted }, group.now);
    leader.record_sync(leader.log.get_last());
    for (accepted_index, expected_index) in [(index, index - 1), (index + 1, index + 1)] {
        let content = Content::AppendAccepted { index: accepted_index };
        leader.handle_message(2, Message { receiver: 1, term, content }, group.now);
        assert_eq!(leader.log.get_hard_state().commit_index, expected_index);
    }
}

#[test]
fn candidate_counts_only_the_votes_of_its_current_round() {
    let mut group = Group::create(5);
    let (candidate, started_at) = (group.nodes.get_mut(&2).unwrap(), group.now);
    candidate.start_election(false, started_at);
    let term = candidate.get_term();
    let build_vote = || Message { receiver: 2, term, content: Content::VoteGranted };
    candidate.handle_message(3, build_vote(), started_at);
    let now = started_at + TICK * super::MAX_ELECTION_TICKS;
    candidate.run_timers(true, now);
    assert!(!candidate.is_in_current_round(started_at) && candidate.is_in_current_round(now));
    candidate.handle_message(4, build_vote(), now);
    assert!(!candidate.is_leader());
    candidate.handle_message(3, build_vote(), now);
    assert!(candidate.is_leader() && candidate.get_term() == term);
}
