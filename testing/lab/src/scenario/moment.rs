//! When a fault strikes: at a time, or at a share of a join.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// When a fault first strikes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Moment {
    /// This long after the clock started.
    Clock(Duration),
    /// Once a joiner has received this share of `flat_bytes`: `"60%"` is 0.6. It may be above one,
    /// since a joiner can receive more than the state holds.
    Progress(f64),
}

impl Moment {
    /// Half as far into the run: when the copy for a `rollback` is taken.
    pub fn half(self) -> Self {
        match self {
            Self::Clock(time) => Self::Clock(time / 2),
            Self::Progress(share) => Self::Progress(share / 2.0),
        }
    }
}

impl TryFrom<String> for Moment {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let moment = match text.strip_suffix('%').map(str::parse::<f64>) {
            Some(Ok(percent)) if percent >= 0.0 => Some(Self::Progress(percent / 100.0)),
            _ => humantime::parse_duration(&text).ok().map(Self::Clock),
        };
        moment.ok_or_else(|| {
            format!("{text:?} is neither a time such as \"30s\" nor a share such as \"60%\"")
        })
    }
}

impl From<Moment> for String {
    fn from(moment: Moment) -> Self {
        match moment {
            Moment::Clock(time) => humantime::format_duration(time).to_string(),
            Moment::Progress(share) => format!("{}%", share * 100.0),
        }
    }
}
