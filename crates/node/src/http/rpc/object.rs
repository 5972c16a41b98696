//! A JSON object whose fields stay the text that they came in. A tree of values takes over forty times as much.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

#[derive(Deserialize, Serialize)]
#[serde(transparent)]
pub(super) struct Object(BTreeMap<String, Box<RawValue>>);

impl Object {
    pub(super) fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// A field, unless it is missing or of another type.
    pub(super) fn get<'a, T: Deserialize<'a>>(&'a self, name: &str) -> Option<T> {
        serde_json::from_str(self.0.get(name)?.get()).ok()
    }

    pub(super) fn set(&mut self, name: &str, value: &impl Serialize) {
        self.0.insert(name.into(), to_raw_value(value).expect("all keys are strings"));
    }

    /// The fields that `T` has.
    pub(super) fn read<'a, T: Deserialize<'a>>(&'a self) -> Option<T> {
        let fields = self.0.iter().map(|(name, value)| (name.as_str(), &**value));
        T::deserialize(serde::de::value::MapDeserializer::new(fields)).ok()
    }
}
