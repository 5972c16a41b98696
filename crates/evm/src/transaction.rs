//! The transaction that a request stands for. What it leaves out is zero, fees too.

use alloy_primitives::TxKind;
use alloy_rpc_types_eth::TransactionRequest;
use revm::context::TxEnv;

use crate::{Failure, GAS_CAP};

pub(crate) fn from_request(request: TransactionRequest, chain_id: u64) -> Result<TxEnv, Failure> {
    let fee_cap = request.max_fee_per_gas;
    let tip = request.max_priority_fee_per_gas;
    if request.gas_price.is_some() && fee_cap.or(tip).is_some() {
        let complaint = "both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified";
        return Err(Failure::Invalid(complaint.into()));
    }
    let has_blobs = request.blob_versioned_hashes.as_ref().is_some_and(|it| !it.is_empty());
    if request.max_fee_per_blob_gas.is_some() && !has_blobs {
        let complaint = "maxFeePerBlobGas specified without blobVersionedHashes";
        return Err(Failure::Invalid(complaint.into()));
    }
    let kind = request.to.unwrap_or(TxKind::Create);
    let needs_recipient =
        request.blob_versioned_hashes.is_some() || request.authorization_list.is_some();
    if kind.is_create() && needs_recipient {
        let complaint = "a transaction with blobs or authorizations cannot create a contract";
        return Err(Failure::Invalid(complaint.into()));
    }
    let tx_type = request.minimal_tx_type() as u8;
    let data = request.input.try_into_unique_input();
    let mut transaction = TxEnv {
        tx_type,
        caller: request.from.unwrap_or_default(),
        gas_limit: request.gas.unwrap_or(GAS_CAP).min(GAS_CAP),
        gas_price: request.gas_price.or(fee_cap).unwrap_or(0),
        gas_priority_fee: Some(request.gas_price.or(tip).unwrap_or(0)),
        kind,
        value: request.value.unwrap_or_default(),
        data: data.map_err(|why| Failure::Params(why.to_string()))?.unwrap_or_default(),
        // The sender's own nonce is used, whatever the request says.
        nonce: 0,
        chain_id: Some(request.chain_id.unwrap_or(chain_id)),
        access_list: request.access_list.unwrap_or_default(),
        blob_hashes: request.blob_versioned_hashes.unwrap_or_default(),
        max_fee_per_blob_gas: request.max_fee_per_blob_gas.unwrap_or(0),
        authorization_list: Vec::new(),
    };
    transaction.set_signed_authorization(request.authorization_list.unwrap_or_default());
    Ok(transaction)
}
