//! Throughput over time, in bounded memory, so that a status page opened late still shows it all.

use serde::Serialize;

/// About one for every two pixels of a chart.
const MAX_POINTS: usize = 480;

/// The coarsest step. With it the points span two hours, a slow join; then the oldest go.
const MAX_STRIDE: u64 = 16;

/// Byte counters at one moment. Rates are their differences, so points can simply be dropped.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Point {
    pub seconds: f64,
    pub verified: u64,
    pub healed: u64,
    pub served: u64,
}

#[derive(Debug)]
pub(crate) struct History {
    points: Vec<Point>,
    /// One point in this many is kept.
    stride: u64,
    offered: u64,
}

impl History {
    pub(crate) fn new() -> Self {
        Self { points: Vec::new(), stride: 1, offered: 0 }
    }

    pub(crate) fn offer(&mut self, point: Point) {
        if self.offered.is_multiple_of(self.stride) {
            if self.points.len() == MAX_POINTS && self.stride < MAX_STRIDE {
                self.points = self.points.iter().copied().step_by(2).collect();
                self.stride *= 2;
            } else if self.points.len() == MAX_POINTS {
                self.points.remove(0);
            }
            self.points.push(point);
        }
        self.offered += 1;
    }

    pub(crate) fn points(&self) -> &[Point] {
        &self.points
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_stays_bounded_and_evenly_spaced() {
        let mut history = History::new();
        for second in 0..20_000 {
            history.offer(Point { seconds: f64::from(second), ..Point::default() });
            let points = history.points();
            assert!(points.len() <= MAX_POINTS);
            assert!(
                points.windows(2).all(|p| p[1].seconds - p[0].seconds == history.stride as f64)
            );
        }
    }
}
