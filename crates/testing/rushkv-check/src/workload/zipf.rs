//! Zipf sampling by rejection-inversion (Hörmann and Derflinger, 1996).
//!
//! The method takes constant time and memory for any key count and any exponent. `libm` replaces the
//! platform's math library, so a seed yields the same keys on every machine.

use rushkv_types::Random;

/// Returns a uniformly distributed value in `[0, 1)`.
#[inline]
pub(super) fn draw_fraction(random: &mut Random) -> f64 {
    (random.draw_u64() >> 11) as f64 / (1u64 << 53) as f64
}

/// Draws index `i` in `0..count` with a probability proportional to `(i + 1)^-theta`.
#[derive(Clone, Debug)]
pub(super) struct Zipf {
    count: u64,
    theta: f64,
    /// The range of the density's integral from which a point is drawn.
    area_range: (f64, f64),
    /// A point at most this far below its rank is accepted without evaluating the density.
    squeeze: f64,
}

impl Zipf {
    pub(super) fn new(count: u64, theta: f64) -> Self {
        let mut zipf = Self { count, theta, area_range: (0.0, 0.0), squeeze: 0.0 };
        zipf.area_range = (zipf.integrate_density(1.5) - 1.0, zipf.integrate_density(count as f64 + 0.5));
        zipf.squeeze = 2.0 - zipf.invert_integral(zipf.integrate_density(2.5) - libm::pow(2.0, -theta));
        zipf
    }

    #[inline]
    pub(super) fn draw_index(&self, random: &mut Random) -> u64 {
        if self.theta == 0.0 {
            return random.draw_below(self.count);
        }
        let (low, high) = self.area_range;
        loop {
            let area = low + draw_fraction(random) * (high - low);
            let point = self.invert_integral(area);
            let rank = ((point + 0.5) as u64).clamp(1, self.count);
            let position = rank as f64;
            if position - point <= self.squeeze
                || area >= self.integrate_density(position + 0.5) - libm::pow(position, -self.theta)
            {
                return rank - 1;
            }
        }
    }

    /// Returns the integral of `x^-theta` from 1 to `point`.
    fn integrate_density(&self, point: f64) -> f64 {
        let exponent = 1.0 - self.theta;
        if exponent == 0.0 { libm::log(point) } else { libm::expm1(exponent * libm::log(point)) / exponent }
    }

    #[inline]
    fn invert_integral(&self, area: f64) -> f64 {
        let exponent = 1.0 - self.theta;
        libm::exp(if exponent == 0.0 { area } else { libm::log1p((exponent * area).max(-1.0)) / exponent })
    }
}
