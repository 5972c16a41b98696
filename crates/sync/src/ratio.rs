//! A running estimate, from which requests are sized.

/// The recent ratio of two amounts, such as bytes to items.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ratio {
    above: f64,
    below: f64,
}

impl Ratio {
    /// Each sample leaves this much weight to those before it, so about the last five count.
    const MEMORY: f64 = 0.8;

    pub(crate) fn add(&mut self, above: f64, below: f64) {
        self.add_weighted(above, below, 1.0);
    }

    /// Adds a sample that counts for `weight`, from 0 to 1, of a full one.
    pub(crate) fn add_weighted(&mut self, above: f64, below: f64, weight: f64) {
        let memory = 1.0 - (1.0 - Self::MEMORY) * weight;
        self.above = self.above * memory + above * weight;
        self.below = self.below * memory + below * weight;
    }

    pub(crate) fn get(&self) -> Option<f64> {
        (self.below > 0.0).then(|| self.above / self.below)
    }

    /// How many items make `size` bytes, and how many bytes each has, going by `guess` at first.
    pub(crate) fn fit(&self, size: usize, guess: f64, most: usize) -> (usize, usize) {
        let each = self.get().unwrap_or(guess).max(1.0) as usize;
        ((size / each).clamp(1, most), each)
    }
}
