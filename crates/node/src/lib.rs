//! The Larkspur node: joins a network, follows it, serves other nodes and answers reads.
//!
//! To run one inside your own program, start at [`HostedNode`].

mod address;
mod address_file;
mod advertised;
mod allocator;
mod backend;
pub mod changes;
mod datadir;
mod disk_probe;
pub mod driver;
pub mod dump;
mod durable;
mod equivocation;
mod head_log;
mod host;
pub mod http;
mod key_copy;
mod last_run;
mod machine;
mod monitor;
mod operator;
pub mod proposals;
mod quantity;
mod reason;
mod root_sources;
mod rpc_client;
mod settings;
pub mod signing;
mod status;
pub mod supervisor;
mod two_copies;
pub mod units;

pub use address::parse_address;
pub use address_file::AddressFile;
pub use advertised::Advertised;
pub use backend::{Backend, GO_ON, MAX_SUBMITTED_HEADERS, SubmitError, TagError};
pub use datadir::{DataDir, DataDirError, parse_key, sync_name};
pub use disk_probe::Probing;
pub use durable::replace_operators_file;
pub use equivocation::Equivocation;
pub use head_log::HeadLog;
pub use host::HostedNode;
pub use larkspur_sync::Voting;
pub use larkspur_sync::{Cell, Giant, Phase, Progress, Reputation};
pub use last_run::LastRun;
pub use machine::until_next_second;
pub use monitor::{Limit, Monitor, Report, State};
pub use operator::{BlockCheck, CheckedBlock, OperatorsWord, WordRefused, admin_token};
pub use reason::Reason;
pub use root_sources::{Forks, RootSources};
pub use rpc_client::{CallError, RpcClient};
pub use settings::{CallSettings, SecretUrl, Settings, SourceSettings};
pub use status::{Liar, Peer, Staller, Status, VERSION};
