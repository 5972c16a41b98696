//! go-ethereum reads the name of a field in any case of letters. A parser that passed over such a field
//! would answer another question.

use std::borrow::Cow;

/// The fields of a filter, of a transaction, and of both overrides.
const FIELDS: &str = "\
    address blockHash fromBlock toBlock topics \
    accessList authorizationList blobVersionedHashes chainId data from gas gasPrice input maxFeePerBlobGas \
    maxFeePerGas maxPriorityFeePerGas nonce r s storageKeys to type value yParity \
    balance code movePrecompileToAddress state stateDiff \
    baseFee baseFeePerGas beaconRoot blobBaseFee blockNumber coinbase difficulty feeRecipient gasLimit number \
    prevRandao random time timestamp withdrawals";

/// No field's name is longer. Addresses and slots are names too, and there may be very many.
const MAX_NAME_BYTES: usize = 32;

/// `json`, with each of those fields spelled as in the specification.
pub(super) fn respelled(json: &str) -> Cow<'_, str> {
    let mut respelled = Cow::Borrowed(json);
    let mut start = 0;
    for (end, _) in json.match_indices('"') {
        let name = &json[start..end];
        if name.len() <= MAX_NAME_BYTES
            && json[end + 1..].trim_start().starts_with(':')
            && let Some(field) = FIELDS.split(' ').find(|field| field.eq_ignore_ascii_case(name))
            && field != name
        {
            respelled.to_mut().replace_range(start..end, field);
        }
        start = end + 1;
    }
    respelled
}
