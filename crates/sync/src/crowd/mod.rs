//! Fellow joiners: what each says that it has, what is rare among them, and what they are told of us.
//!
//! All of it is hints. A false one can change who is asked for what, and never what is accepted.
//! `docs/design/crowds.md` has the whole design.

mod hints;
mod lots;
mod parts;
mod stock;

use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::Cells;

pub(crate) use self::hints::{Hints, OFFER_INTERVAL, Offer};
pub(crate) use self::lots::Lots;
pub(crate) use self::stock::{Item, Piece, Stock};

/// How many of its own and of each fellow's earlier pivots a joiner remembers. A fellow proves ranges at its last
/// two, but may have passed over some of ours, and what no block has changed it proves at older ones too.
pub(crate) const KEPT_PIVOTS: usize = 7;

/// Cells that more fellows than this have are all equally common.
const RARITIES: usize = 4;

/// The kinds of peer that a joiner with fellows gets state from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Source {
    /// Any peer but a fellow.
    #[default]
    Server,
    Far,
    /// A fellow that answers so quickly that no full link can lie between.
    Near,
}

impl Source {
    pub(crate) const ALL: [Self; 3] = [Self::Server, Self::Far, Self::Near];
}

/// What our fellows have between them, at one moment.
#[derive(Debug, Default)]
pub(crate) struct Crowd {
    /// The stocks of those whose word counts.
    pub stocks: Vec<Arc<Stock>>,
    /// The stocks of those among them that are near, and in good standing.
    pub near: Vec<Arc<Stock>>,
    /// How many fellows take part in drawing lots.
    pub traders: usize,
    /// How long servers usually take to reply.
    pub server_time: Duration,
    /// Whether they are asked only for what no fellow has or is fetching.
    pub spares_servers: bool,
}

impl Crowd {
    /// The cells of `item` that any fellow has.
    pub(crate) fn held(&self, item: Item) -> Cells {
        union(&self.stocks, |stock| stock.held(item))
    }

    /// The cells of `item` that any fellow has or is fetching.
    pub(crate) fn covered(&self, item: Item) -> Cells {
        union(&self.stocks, |stock| stock.covered(item))
    }

    /// The same for the near ones.
    pub(crate) fn covered_near(&self, item: Item) -> Cells {
        union(&self.near, |stock| stock.covered(item))
    }

    /// The cells of `item` that a near fellow could send now.
    pub(crate) fn offered_near(&self, item: Item) -> Cells {
        union(&self.near, |stock| stock.offered(item))
    }

    /// Those of these `cells` of `item` that the fewest fellows have.
    pub(crate) fn rarest(&self, item: Item, cells: Cells) -> Cells {
        let mut more_than = [Cells::NONE; RARITIES];
        for stock in &self.stocks {
            let mut carry = stock.covered(item);
            for level in &mut more_than {
                let both = *level & carry;
                *level = *level | carry;
                carry = both;
            }
        }
        let mut classes = more_than.into_iter().map(|common| cells & !common);
        classes.find(|class| !class.is_empty()).unwrap_or(cells)
    }
}

pub(crate) fn union(stocks: &[Arc<Stock>], cells: impl Fn(&Stock) -> Cells) -> Cells {
    let mut all = Cells::NONE;
    for stock in stocks {
        all = all | cells(stock);
        if all == Cells::ALL {
            break;
        }
    }
    all
}
