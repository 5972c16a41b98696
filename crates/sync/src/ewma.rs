//! A running estimate, from which requests are sized.

/// An exponentially weighted moving average of the ratio of two amounts, such as bytes to items.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ewma {
    numerator: f64,
    denominator: f64,
}

impl Ewma {
    /// Each sample leaves this much weight to those before it, so about the last five count.
    const MEMORY: f64 = 0.8;

    pub(crate) fn add(&mut self, numerator: f64, denominator: f64) {
        self.add_weighted(numerator, denominator, 1.0);
    }

    /// Adds a sample that counts for `weight`, from 0 to 1, of a full one.
    pub(crate) fn add_weighted(&mut self, numerator: f64, denominator: f64, weight: f64) {
        let memory = 1.0 - (1.0 - Self::MEMORY) * weight;
        self.numerator = self.numerator * memory + numerator * weight;
        self.denominator = self.denominator * memory + denominator * weight;
    }

    pub(crate) fn get(&self) -> Option<f64> {
        (self.denominator > 0.0).then(|| self.numerator / self.denominator)
    }

    /// For an average of bytes to items: how many items, from one to `most`, fit in `bytes`, and
    /// the size of each. That size is `guess` until there is a sample.
    pub(crate) fn fit(&self, bytes: usize, guess: f64, most: usize) -> (usize, usize) {
        let each = self.get().unwrap_or(guess).max(1.0) as usize;
        ((bytes / each).clamp(1, most), each)
    }
}
