//! A genesis file's `config`.
//!
//! Some clients make a part of the first state from their settings. Avalanche's Subnet-EVM mints balances and fills
//! allow-lists, and go-ethereum's `binaryTrieTime` chooses another tree. So a setting is passed over only if it is
//! known to change nothing.

use std::fmt;

use serde::de::{IgnoredAny, MapAccess, Visitor};

use super::field::{Field, Fields, refuse_unless_null};

/// Forks that leave the first state as `alloc` has it, in small letters. A fork's setting is its name with
/// `Block` or `Time` after it.
#[rustfmt::skip]
const FORKS: &[&str] = &[
    // Ethereum.
    "homestead", "daofork", "eip150", "eip155", "eip158", "eip170", "byzantium", "constantinople",
    "constantinoplefix", "petersburg", "istanbul", "muirglacier", "berlin", "london", "arrowglacier",
    "grayglacier", "mergefork", "mergenetsplit", "shanghai", "cancun", "prague", "osaka", "bpo1", "bpo2",
    "bpo3", "bpo4", "bpo5", "amsterdam", "bogota",
    // BNB Smart Chain.
    "ramanujan", "niels", "mirrorsync", "bruno", "euler", "gibbs", "nano", "moran", "planck", "luban",
    "plato", "hertz", "hertzfix", "kepler", "feynman", "feynmanfix", "haber", "haberfix", "bohr", "pascal",
    "lorentz", "maxwell", "fermi", "mendel",
    // The OP Stack.
    "bedrock", "regolith", "canyon", "delta", "ecotone", "fjord", "granite", "holocene", "isthmus", "jovian",
];

/// Other settings that say nothing of the first state, in small letters.
#[rustfmt::skip]
const RULES: &[&str] = &[
    "blobschedule", "daoforksupport", "depositcontractaddress", "eip150hash", "terminaltotaldifficulty",
    "terminaltotaldifficultypassed",
    // How blocks are agreed on, or paid for.
    "allowfeerecipients", "clique", "ethash", "feeconfig", "ibft2", "optimism", "parlia", "qbft",
    "subnetevmtimestamp", "transitions", "zerobasefee",
    // Besu's.
    "checkpoint", "consolidationrequestcontractaddress", "contractsizelimit", "discovery",
    "withdrawalrequestcontractaddress",
];

/// Reads the settings, and gives the chain id among them.
pub(super) struct Config;

impl<'de> Visitor<'de> for Config {
    type Value = Option<u64>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a chain's settings")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Option<u64>, M::Error> {
        let mut chain_id = None;
        let mut fields = Fields::default();
        while let Some((name, field)) = fields.next(&mut map)? {
            match field {
                Field::ChainId => chain_id = map.next_value()?,
                Field::Harmless => _ = map.next_value::<IgnoredAny>()?,
                _ if makes_no_state(&name) => _ = map.next_value::<IgnoredAny>()?,
                _ => refuse_unless_null(&mut map, &name)?,
            }
        }
        Ok(chain_id)
    }
}

fn makes_no_state(name: &str) -> bool {
    let small = name.to_lowercase();
    let fork = small.strip_suffix("block").or(small.strip_suffix("time"));
    RULES.contains(&&*small) || fork.is_some_and(|fork| FORKS.contains(&fork))
}
