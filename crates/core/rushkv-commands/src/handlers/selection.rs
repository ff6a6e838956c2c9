//! Ranges of a sorted set by rank, score or name, as scans over its score elements.

use crate::arguments::{parse_i64, parse_saturating_double};
use crate::collection::{
    Collection, ElementName, SCORES_END, SCORES_START, ScoredMember, encode_score, encode_score_element,
};
use crate::error::{Result, fail_with};
use crate::view::ElementScan;

/// What the bounds of a range refer to.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RangeType {
    Rank,
    Score,
    Name,
}

/// One end of a range of names. It is a position between members, so it includes or excludes nothing itself.
#[derive(Clone, Copy)]
pub(super) enum NameBound<'a> {
    Start,
    Before(&'a [u8]),
    After(&'a [u8]),
    End,
}

/// The parsed bounds of a range.
#[derive(Clone, Copy)]
pub(super) enum Bounds<'a> {
    /// Inclusive ranks in the direction of the selection. Negative ones count from the other end.
    Rank(i64, i64),
    /// A half-open range of encoded scores.
    Score(u64, u64),
    Name(NameBound<'a>, NameBound<'a>),
}

impl<'a> Bounds<'a> {
    #[inline]
    pub(super) fn parse_arguments(range_type: RangeType, min: &'a [u8], max: &'a [u8]) -> Result<Self> {
        Ok(match range_type {
            RangeType::Rank => Self::Rank(parse_i64(min)?, parse_i64(max)?),
            RangeType::Score => Self::Score(parse_score_bound(min, false)?, parse_score_bound(max, true)?),
            RangeType::Name => Self::Name(parse_name_bound(min, false)?, parse_name_bound(max, true)?),
        })
    }
}

fn parse_score_bound(argument: &[u8], is_max: bool) -> Result<u64> {
    let (is_exclusive, text) = argument.strip_prefix(b"(").map_or((false, argument), |text| (true, text));
    let score = if text.is_empty() { Some(0.0) } else { parse_saturating_double(text) };
    Ok(encode_score(score.ok_or("ERR min or max is not a float")?) + u64::from(is_exclusive != is_max))
}

fn parse_name_bound(argument: &[u8], is_max: bool) -> Result<NameBound<'_>> {
    Ok(match (argument, is_max) {
        (b"-", _) => NameBound::Start,
        (b"+", _) => NameBound::End,
        ([b'[', name @ ..], false) | ([b'(', name @ ..], true) => NameBound::Before(name),
        ([b'(', name @ ..], false) | ([b'[', name @ ..], true) => NameBound::After(name),
        _ => return fail_with("ERR min or max not valid string range item"),
    })
}

impl NameBound<'_> {
    fn encode_element(self, encoded_score: u64) -> ElementName {
        match self {
            Self::Start => SCORES_START.into(),
            Self::Before(name) => encode_score_element(encoded_score, name),
            Self::After(name) => encode_score_element(encoded_score, &[name, &[0]].concat()),
            Self::End => SCORES_END.into(),
        }
    }
}

/// The members that a range command selects, in order.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    pub(super) bounds: Bounds<'a>,
    pub(super) is_reverse: bool,
    /// The number of members to skip. It does not apply to ranks.
    pub(super) offset: u64,
    /// The maximum number of members. It does not apply to ranks.
    pub(super) limit: u64,
}

impl<'a> Selection<'a> {
    pub(super) fn from_bounds(bounds: Bounds<'a>) -> Self {
        Self { bounds, is_reverse: false, offset: 0, limit: u64::MAX }
    }

    /// Returns the number of selected members, if it is known without a scan.
    #[inline]
    pub(super) fn predict_count(&self, member_count: u64) -> Option<u64> {
        let is_unbounded = match self.bounds {
            Bounds::Rank(first, last) => return Some(resolve_ranks(first, last, member_count).1),
            Bounds::Score(start, end) => {
                start <= encode_score(f64::NEG_INFINITY) && end > encode_score(f64::INFINITY)
            }
            Bounds::Name(start, end) => matches!((start, end), (NameBound::Start, NameBound::End)),
        };
        is_unbounded.then(|| member_count.saturating_sub(self.offset).min(self.limit))
    }

    #[inline]
    pub(super) fn visit_members<'c>(
        &self,
        set: &Collection<'c>,
        visit: impl FnMut(ScoredMember<'c>) -> Result,
    ) -> Result {
        if let Bounds::Rank(first, last) = self.bounds {
            let (offset, count) = resolve_ranks(first, last, set.member_count);
            return visit_ranks(set, self.is_reverse, offset, count, visit);
        }
        let (start, end) = self.encode_bounds(set)?;
        scan_page(
            set,
            ElementScan { start: &start, end: &end, is_reverse: self.is_reverse, limit: self.limit },
            self.offset,
            visit,
        )
    }

    /// Returns the range of the score elements within the bounds, which are not ranks.
    #[inline]
    fn encode_bounds(&self, set: &Collection<'_>) -> Result<(ElementName, ElementName)> {
        Ok(match self.bounds {
            Bounds::Rank(..) => unreachable!("ranks have no fixed elements"),
            Bounds::Score(start, end) => (encode_score_element(start, &[]), encode_score_element(end, &[])),
            Bounds::Name(start, end) => {
                // A range of names is defined only if all scores are equal, so any member has the right one.
                let mut encoded_score = 0;
                visit_ranks(set, true, 0, set.member_count.min(1), |(_, score)| {
                    encoded_score = encode_score(score);
                    Ok(())
                })?;
                (start.encode_element(encoded_score), end.encode_element(encoded_score))
            }
        })
    }

    /// Returns the number of members within the bounds.
    pub(super) fn count_members(&self, set: &Collection<'_>) -> Result<u64> {
        if let Some(count) = self.predict_count(set.member_count) {
            return Ok(count);
        }
        let (start, end) = self.encode_bounds(set)?;
        if let Some(count) = set.count_elements(&start..&end) {
            return Ok(count);
        }
        // Descending, because the highest scores are the most likely to be in memory. The limit lets the scan reach the start
        // of the range, so that the view then knows all of it.
        let limit = set.member_count + 1;
        set.count_scanned_elements(ElementScan { start: &start, end: &end, is_reverse: true, limit })
    }

    pub(super) fn read_members<'c>(&self, set: &Collection<'c>) -> Result<Vec<ScoredMember<'c>>> {
        let mut members = Vec::new();
        self.visit_members(set, |member| {
            members.push(member);
            Ok(())
        })?;
        Ok(members)
    }
}

/// Converts inclusive ranks into an offset and a count within `member_count` members.
#[inline]
pub(super) fn resolve_ranks(first: i64, last: i64, member_count: u64) -> (u64, u64) {
    let length = member_count as i64;
    let first = if first < 0 { (first + length).max(0) } else { first };
    let last = if last < 0 { last + length } else { last.min(length - 1) };
    if first > last { (0, 0) } else { (first as u64, (last - first + 1) as u64) }
}

/// Visits `count` members after the first `offset`. It scans from whichever end of the set is nearer.
#[inline]
pub(super) fn visit_ranks<'c>(
    set: &Collection<'c>,
    is_reverse: bool,
    offset: u64,
    count: u64,
    visit: impl FnMut(ScoredMember<'c>) -> Result,
) -> Result {
    let scan = ElementScan { start: SCORES_START, end: SCORES_END, is_reverse, limit: count };
    let opposite_offset = set.member_count - offset - count;
    if offset <= opposite_offset {
        return scan_page(set, scan, offset, visit);
    }
    let mut members = Vec::new();
    scan_page(set, ElementScan { is_reverse: !is_reverse, ..scan }, opposite_offset, |member| {
        members.push(member);
        Ok(())
    })?;
    members.into_iter().rev().try_for_each(visit)
}

/// Runs `scan` after skipping `offset` members.
#[inline]
fn scan_page<'c>(
    set: &Collection<'c>,
    scan: ElementScan<'_>,
    mut offset: u64,
    mut visit: impl FnMut(ScoredMember<'c>) -> Result,
) -> Result {
    if scan.limit == 0 || offset >= set.member_count {
        return Ok(());
    }
    set.scan_scores(ElementScan { limit: scan.limit.saturating_add(offset), ..scan }, |member| {
        if offset == 0 {
            return visit(member);
        }
        offset -= 1;
        Ok(())
    })
}

/// Returns the ascending rank of an existing member. Unless one side of it is cached, it counts the members above and below
/// with a growing limit, so that the cost is proportional to the distance from the nearer end.
pub(super) fn compute_rank(set: &Collection<'_>, (member, score): ScoredMember<'_>) -> Result<u64> {
    let element = encode_score_element(encode_score(score), member);
    if let Some(upper_count) = set.count_elements(&element..SCORES_END) {
        return Ok(set.member_count - upper_count);
    } else if let Some(lower_count) = set.count_elements(SCORES_START..&element) {
        return Ok(lower_count);
    }
    let count_members = |start, end, is_reverse, limit| {
        set.count_scanned_elements(ElementScan { start, end, is_reverse, limit })
    };
    let mut limit = 64;
    loop {
        let upper_count = count_members(&element, SCORES_END, true, limit)?;
        if upper_count < limit {
            return Ok(set.member_count - upper_count);
        }
        let lower_count = count_members(SCORES_START, &element, false, limit)?;
        if lower_count < limit {
            return Ok(lower_count);
        }
        limit *= 4;
    }
}
