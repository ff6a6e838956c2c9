//! The search for a linearization of the calls on one hash key.
//!
//! This is the just-in-time variant of the Wing and Gong search (Lowe, "Testing for linearizability", 2017).
//! The *target* of a node is the call that completes first among those not yet linearized. Only calls that
//! were invoked before the target completed can precede it, so a node is small however long the history is.
//! Four rules prune the search, and none of them can hide a linearization:
//!
//! 1. The candidates for the next call form a stubborn set, which starts with the target. A candidate
//!    that fits the current state adds the calls that share a key with it. One that does not fit adds only the calls
//!    that could remove one of its mismatches. All other calls commute with the candidates, and are considered later.
//! 2. Writes with reported versions are linearized in version order, and pipelined calls in their order. A read of a
//!    version follows the writes up to that version.
//! 3. A read that fits the current state is linearized at once, without alternatives. Of the reads that change it in
//!    the same way, by an expiry or by revealing a version, only one is tried.
//! 4. A node is skipped if an equal one was reached that had used a subset of its uncertain calls, and a superset of its
//!    reads. No call depends on a read: it can find a key expired, or assume its version, by itself.
//!
//! The order of the search cannot change its verdict. It first tries the choices that are refuted soonest if they are
//! wrong. A premature expiry fails at the next call that finds the key, whereas an omitted read fails only when it
//! completes, so reads precede writes. Completed calls precede uncertain ones. After a dead end the search jumps back to
//! the latest choice that concerns the mismatched keys, and keeps the other alternatives for later.
//!
//! A wrong choice just before an outage is refuted only by all orders of the calls that overlap it. A slow search is
//! therefore interrupted by searches that stay close to the order of completion. Only their success counts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::model::{Expected, Interval};
use super::state::{Call, State};

/// The steps of the full search before the limited ones run, and of each of those.
const STEPS_PER_ATTEMPT: u64 = 250_000;
/// The largest limit on [`Node::early_changes`] that is tried.
const MAX_EARLY_CHANGE_LIMIT: usize = 12;
/// The number of alternatives that are examined after a dead end. It bounds the cost of a step.
const MAX_JUMP_DISTANCE: usize = 1_000;

/// The result of a search.
pub(super) enum Verdict<'a> {
    Linearizable,
    /// No linearization of the calls that complete before `calls[call_index]` can be extended by it.
    Impossible {
        call_index: usize,
        state: State<'a>,
        expected: Vec<Expected>,
    },
    /// The step limit was reached.
    Inconclusive,
}

#[derive(Clone, Default)]
struct Node<'a> {
    /// The index of the target. All calls below it are linearized.
    target: usize,
    /// The completed calls above `target` that are linearized, in ascending order.
    early_calls: Vec<usize>,
    /// The elements of `early_calls` that changed the state.
    early_changes: Vec<usize>,
    /// The uncertain calls that are linearized.
    uncertain_calls: Vec<usize>,
    state: State<'a>,
    /// The keys of the calls that competed with the last one, or of the uncertain candidates of a deferred node.
    choice_keys: Vec<&'a str>,
}

impl Node<'_> {
    fn contains_call(&self, index: usize) -> bool {
        index < self.target || self.early_calls.contains(&index) || self.uncertain_calls.contains(&index)
    }
}

/// The target, the early writes and watches, and the state digest of a node.
type NodeKey = (usize, Vec<usize>, u64);

/// The calls in which nodes with the same [`NodeKey`] differ.
struct Visit {
    uncertain_calls: Vec<usize>,
    /// In ascending order.
    early_reads: Vec<usize>,
}

impl Visit {
    /// Returns whether the node of `self` has a linearization if that of `other` has one.
    fn subsumes_visit(&self, other: &Self) -> bool {
        self.uncertain_calls.iter().all(|index| other.uncertain_calls.contains(index))
            && other.early_reads.iter().all(|index| self.early_reads.binary_search(index).is_ok())
    }
}

/// The target, the number of uncertain calls used, and the step at which a node was deferred.
type Priority = (usize, Reverse<usize>, u64);

pub(super) struct Search<'a, 'b> {
    /// In order of completion, so the uncertain calls are last.
    calls: &'b [Call<'a>],
    completed_count: usize,
    /// For each completed call, the later calls that were invoked before it completed.
    overlapping_calls: Vec<Vec<usize>>,
    /// For each call, the completed calls that precede it by version or in its pipeline.
    predecessors: Vec<Vec<usize>>,
    expiry_tolerance: u64,
    /// Nodes with more [`Node::early_changes`] are dropped.
    early_change_limit: usize,
    /// The first node with the highest target.
    deepest: Node<'a>,
    /// The ways in which each node was reached, of which none subsumes another.
    visited: HashMap<NodeKey, Vec<Visit>, FixedState>,
    stack: Vec<Node<'a>>,
    /// Nodes whose uncertain candidates are untried. The last entry goes first.
    deferred: BTreeMap<Priority, (Node<'a>, Vec<usize>)>,
    /// The keys because of which a target last failed to fit.
    mismatched_keys: Vec<&'a str>,
    /// The number of transitions evaluated.
    pub step_count: u64,
}

impl<'a, 'b> Search<'a, 'b> {
    /// Prepares a search of `calls`, which must be sorted by the end of their time intervals.
    pub fn new(calls: &'b [Call<'a>], expiry_tolerance: u64) -> Self {
        let completed_count = calls.iter().filter(|call| call.reply.is_some()).count();
        let mut overlapping_calls = vec![Vec::new(); completed_count];
        for (index, call) in calls.iter().enumerate() {
            let earlier_calls = &calls[..index.min(completed_count)];
            let first_index =
                earlier_calls.partition_point(|earlier| earlier.time.latest < call.time.earliest);
            for overlapping in &mut overlapping_calls[first_index..earlier_calls.len()] {
                overlapping.push(index);
            }
        }
        Self {
            calls,
            completed_count,
            overlapping_calls,
            predecessors: find_predecessors(calls),
            expiry_tolerance,
            early_change_limit: usize::MAX,
            deepest: Node::default(),
            visited: HashMap::default(),
            stack: vec![Node::default()],
            deferred: BTreeMap::new(),
            mismatched_keys: Vec::new(),
            step_count: 0,
        }
    }

    pub fn find_linearization(&mut self, max_steps: u64) -> Verdict<'a> {
        let verdict = self.run_steps(max_steps.min(STEPS_PER_ATTEMPT));
        if !matches!(verdict, Verdict::Inconclusive) || max_steps <= STEPS_PER_ATTEMPT {
            return verdict;
        }
        for early_change_limit in 0..=MAX_EARLY_CHANGE_LIMIT {
            let mut search = Self { early_change_limit, ..Self::new(self.calls, self.expiry_tolerance) };
            if matches!(search.run_steps(STEPS_PER_ATTEMPT), Verdict::Linearizable) {
                return Verdict::Linearizable;
            }
        }
        self.run_steps(max_steps)
    }

    /// Continues the search until it has a verdict, or has taken `max_steps` in total.
    fn run_steps(&mut self, max_steps: u64) -> Verdict<'a> {
        while self.step_count <= max_steps {
            if let Some(node) = self.stack.pop() {
                if node.target == self.completed_count {
                    return Verdict::Linearizable;
                }
                if node.target > self.deepest.target {
                    self.deepest = node.clone();
                }
                let stack_length = self.stack.len();
                self.expand_node(node);
                if self.stack.len() == stack_length {
                    self.jump_to_related_choice();
                }
            } else if let Some((&priority, _)) = self.deferred.last_key_value() {
                self.expand_deferred_node(priority);
            } else {
                let deepest = std::mem::take(&mut self.deepest);
                let call = &self.calls[deepest.target];
                let successors = deepest.state.list_successors(call, call.time, self.expiry_tolerance);
                let expected = successors.into_iter().map(|(_, expected)| expected).collect();
                return Verdict::Impossible { call_index: deepest.target, state: deepest.state, expected };
            }
        }
        Verdict::Inconclusive
    }

    /// After a dead end, puts the latest alternative that concerns `mismatched_keys` on top of the stack, if there is one.
    fn jump_to_related_choice(&mut self) {
        let stack_length = self.stack.len();
        while self.stack.len() == stack_length {
            let is_related =
                |node: &Node<'_>| node.choice_keys.iter().any(|key| self.mismatched_keys.contains(key));
            let index =
                (0..stack_length).rev().take(MAX_JUMP_DISTANCE).find(|&index| is_related(&self.stack[index]));
            let deferred =
                self.deferred.iter().rev().take(MAX_JUMP_DISTANCE).find(|(_, (node, _))| is_related(node));
            match deferred {
                Some((&priority, (node, _)))
                    if index.is_none_or(|index| self.stack[index].target < node.target) =>
                {
                    self.expand_deferred_node(priority)
                }
                _ => return index.into_iter().for_each(|index| self.stack[index..].rotate_left(1)),
            }
        }
    }

    fn expand_deferred_node(&mut self, priority: Priority) {
        let (node, candidates) =
            self.deferred.remove(&priority).expect("the priority is that of a deferred node");
        for index in candidates {
            self.list_transitions(&node, index).for_each(|(state, _)| self.push_node(&node, index, state));
        }
    }

    fn collect_keys(&self, indexes: impl Iterator<Item = usize>) -> Vec<&'a str> {
        let keys: BTreeSet<_> = indexes.flat_map(|index| self.calls[index].keys.iter().copied()).collect();
        keys.into_iter().collect()
    }

    fn expand_node(&mut self, mut node: Node<'a>) {
        let mut unrelated = self.overlapping_calls[node.target].clone();
        unrelated.retain(|&index| !node.contains_call(index));
        let (mut candidates, mut position) = (vec![node.target], 0);
        let (mut successors, mut uncertain_candidates) = (Vec::new(), Vec::new());
        while let Some(&index) = candidates.get(position) {
            position += 1;
            if let Some(&predecessor) =
                self.predecessors[index].iter().find(|&&other| !node.contains_call(other))
            {
                candidates.extend(unrelated.extract_if(.., |other| *other == predecessor));
                continue;
            }
            let (calls, call) = (self.calls, &self.calls[index]);
            if let Some(reply) = call.reply {
                let (matches, mismatches): (Vec<_>, Vec<_>) = self
                    .list_transitions(&node, index)
                    .partition(|(_, expected)| expected.matches_reply(reply));
                if matches.is_empty() {
                    let keys = call.list_mismatched_keys(mismatches.iter().map(|(_, expected)| expected));
                    candidates.extend(
                        unrelated.extract_if(.., |other| calls[*other].can_change_keys(&keys, &node.state)),
                    );
                    if index == node.target {
                        self.mismatched_keys = keys;
                    }
                    continue;
                }
                for (state, _) in matches {
                    if !call.is_write && !state.has_changed_since(&node.state) {
                        return self.push_node(&node, index, state);
                    }
                    let is_equivalent = |(other, known): &(usize, State<'a>)| {
                        !calls[*other].is_write && !state.has_changed_since(known)
                    };
                    if call.is_write || !successors.iter().any(is_equivalent) {
                        successors.push((index, state));
                    }
                }
            } else {
                uncertain_candidates.push(index);
            }
            candidates.extend(unrelated.extract_if(.., |other| call.conflicts_with(&calls[*other])));
        }
        node.choice_keys = self.collect_keys(successors.iter().map(|&(index, _)| index));
        // Within each group, the stack yields the target first: most calls take effect in the order of their completion.
        successors.sort_by_key(|&(index, _)| (!self.calls[index].is_observation(), index));
        for (index, state) in successors.into_iter().rev() {
            self.push_node(&node, index, state);
        }
        if !uncertain_candidates.is_empty() {
            uncertain_candidates.sort();
            node.choice_keys = self.collect_keys(uncertain_candidates.iter().copied());
            let priority = (node.target, Reverse(node.uncertain_calls.len()), self.step_count);
            self.deferred.insert(priority, (node, uncertain_candidates));
        }
    }

    /// Returns the states that can follow `calls[index]`, each with the reply that it implies.
    fn list_transitions(
        &mut self,
        node: &Node<'a>,
        index: usize,
    ) -> impl Iterator<Item = (State<'a>, Expected)> + use<'a> {
        self.step_count += 1;
        let call = &self.calls[index];
        let time = match call.reply {
            Some(_) => call.time,
            None => Interval { earliest: call.time.earliest, latest: self.calls[node.target].time.latest },
        };
        // Unexpired keys go first. They can still expire at a later call, whereas a premature expiry is refuted late.
        node.state.list_successors(call, time, self.expiry_tolerance).into_iter().rev()
    }

    /// Pushes the node that follows `parent` when `calls[index]` yields `state`, unless rule 4 excludes it.
    fn push_node(&mut self, parent: &Node<'a>, index: usize, state: State<'a>) {
        let (mut target, mut early_calls) = (parent.target, parent.early_calls.clone());
        let mut uncertain_calls = parent.uncertain_calls.clone();
        if index < self.completed_count {
            early_calls.insert(early_calls.partition_point(|&other| other < index), index);
            while early_calls.first() == Some(&target) {
                early_calls.remove(0);
                target += 1;
            }
        } else {
            uncertain_calls.push(index);
        }
        let has_changed =
            index < self.completed_count && index > target && state.has_changed_since(&parent.state);
        let changes = parent.early_changes.iter().copied().filter(|&change| change > target);
        let early_changes: Vec<_> = changes.chain(has_changed.then_some(index)).collect();
        if early_changes.len() > self.early_change_limit {
            return;
        }
        let (early_reads, early_writes) =
            early_calls.iter().partition(|&&index| self.calls[index].is_observation());
        let visit = Visit { uncertain_calls: uncertain_calls.clone(), early_reads };
        let visits = self.visited.entry((target, early_writes, state.compute_digest())).or_default();
        if !visits.iter().any(|known| known.subsumes_visit(&visit)) {
            visits.retain(|known| !visit.subsumes_visit(known));
            visits.push(visit);
            self.stack.push(Node {
                target,
                early_calls,
                early_changes,
                uncertain_calls,
                state,
                choice_keys: parent.choice_keys.clone(),
            });
        }
    }
}

fn find_predecessors(calls: &[Call<'_>]) -> Vec<Vec<usize>> {
    let (mut versions, mut positions) = (Vec::new(), Vec::new());
    for (index, call) in calls.iter().enumerate() {
        versions.extend(call.version.map(|version| (version, index)));
        positions
            .extend(call.get_pipeline().map(|pipeline| (pipeline, call.operation.pipeline_index, index)));
    }
    versions.sort();
    positions.sort();
    let version_pairs = versions.windows(2).map(|pair| (pair[0].1, pair[1].1));
    let pipeline_pairs =
        positions.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| (pair[0].2, pair[1].2));
    let read_pairs = calls.iter().enumerate().filter_map(|(index, call)| {
        let read_version = call.get_read_version()?;
        let write_count = versions.partition_point(|&(version, _)| version <= read_version);
        versions[..write_count].last().map(|&(_, write_index)| (write_index, index))
    });
    let pairs = version_pairs.chain(read_pairs).chain(pipeline_pairs);
    let mut predecessors = vec![Vec::new(); calls.len()];
    for (earlier, later) in pairs.filter(|pair| calls[pair.0].reply.is_some()) {
        predecessors[later].push(earlier);
    }
    predecessors
}
