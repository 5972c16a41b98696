//! The gateway's one way to reach a root source.

use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::SourceError;

/// Whatever answers JSON-RPC calls for a root source. Each call may reach another machine, so no answer says
/// anything about the next.
pub trait Upstream {
    /// The result of one call.
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError>;

    /// The results of several calls, in their order. They may be made at the same time.
    fn call_all(&self, calls: Vec<(&'static str, Value)>) -> Vec<Result<Value, SourceError>> {
        calls.into_iter().map(|(method, params)| self.call(method, params)).collect()
    }

    /// The same as text. A large result takes tens of times less memory in that form.
    fn texts(&self, calls: Vec<(&'static str, Value)>) -> Vec<Result<Box<RawValue>, SourceError>> {
        let text = |value: Value| to_raw_value(&value).expect("all keys are strings");
        self.call_all(calls).into_iter().map(|result| result.map(text)).collect()
    }
}

impl dyn Upstream + '_ {
    /// The result of one call, as a `T`.
    pub fn ask<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, SourceError> {
        T::deserialize(self.call(method, params)?).map_err(|_| SourceError::Malformed(method))
    }
}
