//! The Zipf law over any number of ranks, in constant time and memory.
//!
//! Rank `r`, counted from zero, weighs `(r + 1)^-exponent`. The arithmetic is `libm`'s, which gives
//! the same bits on every machine.

/// This many ranks are summed one by one. Past them the midpoint integral stands in for the sum,
/// and is within 0.01% of each weight at an exponent of one.
const HEAD: usize = 32;

#[derive(Clone)]
pub(super) struct Zipf {
    /// One less the exponent: the power of the integral.
    power: f64,
    /// The weight of all ranks before each of the first.
    head: [f64; HEAD + 1],
    /// What the integral lacks of the sum, past the head.
    offset: f64,
}

impl Zipf {
    pub(super) fn new(exponent: f64) -> Self {
        let mut head = [0.0; HEAD + 1];
        for rank in 1..=HEAD {
            head[rank] = head[rank - 1] + libm::pow(rank as f64, -exponent);
        }
        // So near to one, the power's integral loses its precision, and is a logarithm.
        let power = if (exponent - 1.0).abs() < 1e-4 { 0.0 } else { 1.0 - exponent };
        let mut zipf = Self { power, head, offset: 0.0 };
        zipf.offset = head[HEAD] - zipf.integral(HEAD as u32);
        zipf
    }

    fn integral(&self, rank: u32) -> f64 {
        let x = f64::from(rank) + 0.5;
        if self.power == 0.0 { libm::log(x) } else { libm::pow(x, self.power) / self.power }
    }

    /// The weight of all ranks before `rank`.
    pub(super) fn weight_before(&self, rank: u32) -> f64 {
        self.head.get(rank as usize).copied().unwrap_or_else(|| self.offset + self.integral(rank))
    }

    /// The rank, out of `count`, before which lies the share `unit` of all the weight.
    pub(super) fn rank(&self, unit: f64, count: u32) -> u32 {
        let weight = unit * self.weight_before(count);
        let rank = if weight < self.head[HEAD] {
            self.head.partition_point(|before| *before <= weight) as u32 - 1
        } else if self.power == 0.0 {
            (libm::exp(weight - self.offset) - 0.5) as u32
        } else {
            (libm::pow((weight - self.offset) * self.power, 1.0 / self.power) - 0.5) as u32
        };
        rank.min(count.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rank_is_drawn_as_often_as_the_law_says() {
        for exponent in [0.0, 0.5, 1.0, 2.0] {
            let zipf = Zipf::new(exponent);
            let mut drawn = [0.0; 100];
            (0..100_000).for_each(|at| drawn[zipf.rank(f64::from(at) / 1e5, 100) as usize] += 1.0);
            let weight = |rank: usize| ((rank + 1) as f64).powf(-exponent);
            let total: f64 = (0..100).map(weight).sum();
            for (rank, drawn) in drawn.into_iter().enumerate() {
                assert!((drawn - 1e5 * weight(rank) / total).abs() < 3.0, "{exponent} {rank}");
            }
        }
    }
}
