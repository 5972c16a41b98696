//! The quantities that a scenario writes as text: durations, rates and sizes.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const SECONDS: &[(&str, f64)] =
    &[("us", 1e-6), ("ms", 1e-3), ("s", 1.0), ("m", 60.0), ("h", 3600.0)];

const BYTES: &[(&str, f64)] = &[
    ("bit", 0.125),
    ("kbit", 125.0),
    ("Kbit", 125.0),
    ("Mbit", 125e3),
    ("Gbit", 125e6),
    ("B", 1.0),
    ("kB", 1e3),
    ("KB", 1e3),
    ("MB", 1e6),
    ("GB", 1e9),
    ("KiB", 1024.0),
    ("MiB", 1024.0 * 1024.0),
    ("GiB", 1024.0 * 1024.0 * 1024.0),
];

/// Ten years: longer than any run, and short enough that adding it to a clock cannot overflow.
const MAX_SECONDS: f64 = 3.2e8;

/// Reads a number that is not negative, followed by one of `units`.
pub fn quantity(text: &str, units: &[(&str, f64)]) -> Option<f64> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_alphabetic() || c == '%')?);
    let number: f64 = number.trim().replace('_', "").parse().ok()?;
    let (_, factor) = units.iter().find(|(name, _)| *name == unit.trim())?;
    (number >= 0.0).then_some(number * factor)
}

/// Reads a duration such as `250ms`.
pub fn parse_duration(text: &str) -> Option<Duration> {
    let seconds = quantity(text, SECONDS).filter(|seconds| *seconds <= MAX_SECONDS)?;
    Some(Duration::from_nanos((seconds * 1e9).round() as u64))
}

fn parse_bytes(text: &str) -> Option<u64> {
    quantity(text, BYTES).map(|bytes| bytes.round() as u64).filter(|bytes| *bytes > 0)
}

/// A duration as a scenario writes it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Time(pub Duration);

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_duration(&text).map(Self).ok_or_else(|| {
            format!("{text:?} is not a duration such as \"250ms\", \"2s\" or \"5m\"")
        })
    }
}

impl From<Time> for String {
    fn from(time: Time) -> Self {
        format!("{}s", time.0.as_secs_f64())
    }
}

/// For `#[serde(with)]` on a `Duration`.
pub mod duration {
    use super::{Deserialize, Deserializer, Duration, Serialize, Serializer, Time};

    /// Writes it as text.
    pub fn serialize<S: Serializer>(time: &Duration, to: S) -> Result<S::Ok, S::Error> {
        Time(*time).serialize(to)
    }

    /// Reads it from text.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        Ok(Time::deserialize(from)?.0)
    }
}

/// For `#[serde(with)]` on an `Option<Duration>`.
pub mod some_duration {
    use super::{Deserializer, Duration, Serialize, Serializer, Time};

    /// Writes it as text.
    pub fn serialize<S: Serializer>(time: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
        time.map(Time).serialize(to)
    }

    /// Reads it from text.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
        super::duration::deserialize(from).map(Some)
    }
}

/// A size, as a number of bytes or as text such as `"4MiB"`.
pub fn some_size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let bytes = match toml::Value::deserialize(from)? {
        toml::Value::Integer(bytes) => u64::try_from(bytes).ok().filter(|bytes| *bytes > 0),
        toml::Value::String(text) => parse_bytes(&text),
        _ => None,
    };
    bytes.map(Some).ok_or_else(|| de::Error::custom("not a size above zero, such as \"4MiB\""))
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
        parse_bytes(text).map(Self).ok_or_else(|| {
            format!("{text:?} is not a rate above zero, such as \"100Mbit\" or \"20MB\"")
        })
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
