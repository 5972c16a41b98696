//! How a call fails. Clients tell failures apart by go-ethereum's words for them, so we use those.

use alloy_primitives::{Address, Bytes};
use alloy_sol_types::{Panic, PanicKind, Revert, SolError};
use revm::context::result::{EVMError, HaltReason, InvalidTransaction};
use revm::database_interface::DBErrorMarker;

/// A contract chooses its reason, and JSON takes up to six bytes for a character. The error's data has all of it.
const MAX_REASON_CHARS: usize = 4_096;

/// Why a call has no result. `E` is the failure of a [`State`](crate::State).
#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    /// The state could not be read.
    #[error(transparent)]
    State(E),
    /// The call itself failed.
    #[error(transparent)]
    Call(#[from] Failure),
}

/// What is wrong with a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Its parameters contradict each other.
    #[error("{0}")]
    Params(String),
    /// No block would take it as a transaction.
    #[error("{0}")]
    Invalid(String),
    /// It has too little gas even to begin.
    #[error("{0}")]
    IntrinsicGas(String),
    /// The contract reverted, with this data.
    #[error("execution reverted{}", reason(.0).map(|it| format!(": {it}")).unwrap_or_default())]
    Reverted(Bytes),
    /// It ran out of gas.
    #[error("out of gas")]
    OutOfGas,
    /// The EVM stopped it for another cause.
    #[error("{0}")]
    Halted(String),
    /// It ran past its deadline.
    #[error("execution aborted (timeout)")]
    Timeout,
    /// It needs more memory than a call may have.
    #[error("execution aborted (it needs more memory than a call may have)")]
    Memory,
    /// It was run as a [small](crate::Call::small) call, and is not one.
    #[error("execution aborted (it is not a small call)")]
    NotSmall,
    /// It calls an address where the chain may have a precompile that Ethereum lacks.
    #[error(
        "execution aborted (it calls {0}, which may be a precompile of this chain's own that this node cannot run)"
    )]
    UnknownPrecompile(Address),
}

impl<E: std::error::Error + Send + Sync + 'static> DBErrorMarker for Error<E> {}

impl<E> From<EVMError<Self>> for Error<E> {
    fn from(error: EVMError<Self>) -> Self {
        match error {
            EVMError::Database(error) => error,
            EVMError::Transaction(invalid) => Failure::from(invalid).into(),
            EVMError::Header(why) => Failure::Invalid(why.to_string()).into(),
            EVMError::Custom(why) => Failure::Invalid(why).into(),
            EVMError::CustomAny(why) => Failure::Invalid(why.to_string()).into(),
        }
    }
}

impl From<InvalidTransaction> for Failure {
    fn from(invalid: InvalidTransaction) -> Self {
        use InvalidTransaction as Tx;
        Self::Invalid(match invalid {
            Tx::CallGasCostMoreThanGasLimit { initial_gas: want, gas_limit: have } => {
                return Self::IntrinsicGas(format!(
                    "intrinsic gas too low: have {have}, want {want}"
                ));
            }
            Tx::GasFloorMoreThanGasLimit { gas_floor: want, gas_limit: have } => {
                return Self::IntrinsicGas(format!(
                    "insufficient gas for floor data gas cost: have {have}, want {want}"
                ));
            }
            Tx::LackOfFundForMaxFee { fee, balance } => {
                format!("insufficient funds for gas * price + value: have {balance} want {fee}")
            }
            Tx::GasPriceLessThanBasefee => "max fee per gas less than block base fee".into(),
            Tx::PriorityFeeGreaterThanMaxFee => {
                "max priority fee per gas higher than max fee per gas".into()
            }
            Tx::BlobGasPriceGreaterThanMax { .. } => {
                "max fee per blob gas less than block blob gas fee".into()
            }
            Tx::CreateInitCodeSizeLimit => "max initcode size exceeded".into(),
            Tx::InvalidChainId => "chainId does not match node's".into(),
            other => other.to_string(),
        })
    }
}

impl From<HaltReason> for Failure {
    fn from(reason: HaltReason) -> Self {
        Self::Halted(match reason {
            HaltReason::OutOfGas(_) => return Self::OutOfGas,
            HaltReason::OpcodeNotFound | HaltReason::InvalidFEOpcode | HaltReason::NotActivated => {
                "invalid opcode".into()
            }
            HaltReason::InvalidJump => "invalid jump destination".into(),
            HaltReason::StackOverflow => "stack limit reached".into(),
            HaltReason::OutOfOffset => "return data out of bounds".into(),
            HaltReason::CreateCollision => "contract address collision".into(),
            HaltReason::CreateContractSizeLimit => "max code size exceeded".into(),
            HaltReason::CreateContractStartingWithEF => {
                "invalid code: must not begin with 0xef".into()
            }
            other => other.to_string(),
        })
    }
}

/// What Solidity's `Error(string)` or `Panic(uint256)` in `data` says.
fn reason(data: &[u8]) -> Option<String> {
    if let Ok(revert) = Revert::abi_decode(data) {
        return Some(revert.reason.chars().take(MAX_REASON_CHARS).collect());
    }
    let panic = Panic::abi_decode(data).ok()?;
    let words = match panic.kind() {
        Some(PanicKind::Generic) => "generic panic",
        Some(PanicKind::Assert) => "assert(false)",
        Some(PanicKind::EnumConversionError) => "enum overflow",
        Some(PanicKind::ArrayOutOfBounds) => "out-of-bounds access of an array or bytesN",
        Some(PanicKind::StorageEncodingError) => "invalid encoded storage byte array accessed",
        Some(PanicKind::EmptyArrayPop) => "out-of-bounds array access; popping on an empty array",
        Some(PanicKind::ResourceError) => "out of memory",
        Some(PanicKind::InvalidInternalFunction) => "uninitialized function",
        Some(kind) => kind.as_str(),
        None => return Some(format!("unknown panic code: {:#x}", panic.code)),
    };
    Some(words.into())
}
