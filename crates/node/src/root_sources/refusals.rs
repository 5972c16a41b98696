//! What a source's JSON-RPC error means. Its own words may quote the key in its URL, and are never repeated.

use larkspur_gateway::SourceError;

/// The codes with which nodes and providers say that they lack a method, and the words of those that use another.
const NO_METHOD_CODES: [i64; 3] = [-32601, -32600, -32004];
const NO_METHOD_WORDS: [&str; 7] = [
    "no such",
    "not found",
    "does not exist",
    "not supported",
    "unsupported",
    "not allowed",
    "not whitelisted",
];

/// The refusals of a transaction or of a search for logs that clients know by their words, and act on.
const OBJECTIONS: [&str; 37] = [
    "already known",
    "nonce too low",
    "nonce too high",
    "replacement transaction underpriced",
    "transaction underpriced",
    "gas price below minimum",
    "insufficient funds",
    "intrinsic gas too low",
    "floor data gas",
    "exceeds block gas limit",
    "gas limit too high",
    "max fee per gas less than block base fee",
    "max priority fee per gas higher than max fee per gas",
    "exceeds the configured cap",
    "only replay-protected",
    "invalid sender",
    "transaction type not supported",
    "oversized data",
    "max initcode size exceeded",
    "txpool is full",
    "address already reserved",
    "authority already reserved",
    "account limit exceeded",
    "in-flight transaction limit reached",
    "gapped-nonce tx from delegated accounts",
    "future transaction tries to replace pending",
    "transaction blob limit exceeded",
    "blobless blob transaction",
    "kzg verification error",
    "wrong sidecar format",
    "transaction with empty auth list",
    "typed transaction too short",
    "rlp:",
    "block range",
    "query returned more than",
    "specify an address",
    "pruned history",
];

/// How go-ethereum and reth refuse the logs of blocks that they lack. The node asks only for blocks that it knows of.
const LATE_WORDS: [&str; 4] =
    ["unknown block", "block not found", "beyond current head", "invalid block range params"];

/// The methods whose refusals are searched for those.
const MAY_BE_OBJECTED_TO: [&str; 2] = ["eth_sendRawTransaction", "eth_getLogs"];

/// How Nethermind, Besu, reth and providers put some of those objections.
const SYNONYMS: [(&str, &[&str]); 11] = [
    ("already known", &["alreadyknown", "known transaction"]),
    ("nonce too low", &["oldnonce"]),
    ("nonce too high", &["noncegap"]),
    ("transaction underpriced", &["feetoolow"]),
    ("gas price below minimum", &["gas price below configured minimum"]),
    (
        "insufficient funds",
        &["insufficientfunds", "upfront cost exceeds", "upfront gas cost exceeds"],
    ),
    ("intrinsic gas too low", &["intrinsic gas exceeds"]),
    ("exceeds block gas limit", &["gaslimitexceeded"]),
    ("exceeds the configured cap", &["transaction fee cap exceeded"]),
    ("block range", &["requested range exceeds"]),
    ("query returned more than", &["query exceeds max results", "log response size exceeded"]),
];

pub(super) fn refusal(method: &'static str, code: Option<i64>, message: &str) -> SourceError {
    let message = message.to_lowercase();
    if method == "eth_getLogs" && LATE_WORDS.iter().any(|it| message.contains(it)) {
        return SourceError::LacksLogs;
    }
    // A Larkspur node gives this under a code that otherwise means that it lacks the method.
    if method == "eth_call" && message.contains("evm has other rules") {
        return SourceError::Objects { code: -32004, words: "its own source has another EVM" };
    }
    if MAY_BE_OBJECTED_TO.contains(&method)
        && let Some(words) = objection(&message)
        && let Some(code) = code.and_then(|code| code.try_into().ok())
    {
        return SourceError::Objects { code, words };
    }
    if code.is_some_and(|code| NO_METHOD_CODES.contains(&code))
        || (message.contains("method") && NO_METHOD_WORDS.iter().any(|it| message.contains(it)))
    {
        return SourceError::NoMethod(method, code);
    }
    SourceError::Refused(method, code)
}

/// A synonym counts only at the start, so that "unknown transaction" is none.
fn objection(message: &str) -> Option<&'static str> {
    let synonym =
        SYNONYMS.iter().find(|(_, theirs)| theirs.iter().any(|it| message.starts_with(it)));
    match synonym {
        Some((words, _)) => Some(words),
        None => OBJECTIONS.into_iter().find(|words| message.contains(words)),
    }
}
