//! A seeded random number generator whose output is the same on every platform and in every release.

/// The SplitMix64 generator. It is not suitable for secrets.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// Creates a generator from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// Returns a uniformly distributed value.
    #[inline]
    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Returns a value in `0..bound`, or 0 if `bound` is 0.
    #[inline]
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_u64()) * u128::from(bound)) >> 64) as u64
    }

    /// Returns a value in `low..=high`.
    #[inline]
    pub fn draw_between(&mut self, low: u64, high: u64) -> u64 {
        low + self.draw_below(high - low + 1)
    }

    /// Returns true with probability `numerator / denominator`.
    #[inline]
    pub fn draw_chance(&mut self, numerator: u64, denominator: u64) -> bool {
        self.draw_below(denominator) < numerator
    }

    /// Returns an independent generator.
    pub fn fork_stream(&mut self) -> Self {
        Self(self.draw_u64())
    }
}
