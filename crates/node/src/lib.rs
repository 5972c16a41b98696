//! The Larkspur node: joins a network, follows it, serves other nodes and answers reads.

mod address;
mod advertised;
mod allocator;
mod backend;
pub mod changes;
mod datadir;
pub mod driver;
pub mod dump;
mod durable;
mod equivocation;
pub mod http;
mod machine;
mod monitor;
mod quantity;
mod reason;
mod rpc_client;
mod settings;
mod source_client;
mod status;
pub mod supervisor;
mod two_copies;
pub mod units;
mod vote_lock;

pub use address::parse_address;
pub use advertised::Advertised;
pub use backend::{Backend, GO_ON, SubmitError};
pub use datadir::{ADDRESS_PREFIX, DataDir, DataDirError, sync_name};
pub use equivocation::Equivocation;
pub use larkspur_sync::{Cell, Giant, Phase, Progress, Reputation};
pub use monitor::{Limit, Monitor, Report, State};
pub use reason::Reason;
pub use rpc_client::{CallError, RpcClient};
pub use settings::{CallSettings, SecretUrl, Settings};
pub use source_client::Forks;
pub use status::{Liar, Peer, Staller, Status, VERSION};
pub use vote_lock::Voter;
