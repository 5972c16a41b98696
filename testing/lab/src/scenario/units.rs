//! Rates and sizes in a scenario. They are read by the parsers of the node's own flags.

use std::str::FromStr;

use larkspur::units::{parse_rate, parse_size};
use serde::{Deserialize, Deserializer, Serialize, de};

/// A size, as a number of bytes or as text such as `"4MiB"`.
pub(super) fn some_size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let text = match toml::Value::deserialize(from)? {
        toml::Value::String(text) => text,
        number => number.to_string(),
    };
    parse_size(&text, 1).map(Some).map_err(de::Error::custom)
}

/// How fast a link or a disk is. It is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Rate(u64);

impl Rate {
    /// The rate in bytes a second.
    pub fn bytes_per_second(self) -> u64 {
        self.0
    }
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_rate(text).map(Self)
    }
}

impl TryFrom<String> for Rate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Rate> for String {
    fn from(rate: Rate) -> Self {
        format!("{}B", rate.0)
    }
}
