//! Applies the access rules to calls and to the status. The log checks each change again when it applies it.

use cep_core::state::ClusterState;
use cep_layout::{VersionId, VersionName};
use cep_messages::access::parse_dataset;
use cep_messages::admin::{AdminCall, Overview};
use cep_messages::catalog::CatalogCall;
use cep_messages::log::Author;
use cep_messages::replication::ReplicationCall;
use cep_messages::session::{Call, CallError, Registration};
use cep_transport::{Identity, Role};

/// Replaces a file name in the status.
const HIDDEN_FILE_NAME: &str = "(restricted)";

/// The right that a call needs, besides its role.
pub(crate) enum Right {
    ReadName(VersionName),
    ReadId(VersionId),
    /// A drain copies and lists the files of every dataset.
    ReadAll,
    Publish(VersionName),
}

impl Right {
    /// The matches are exhaustive, so that a new call needs a decision.
    pub fn from_call(call: &Call) -> Option<Self> {
        match call {
            Call::Register { registration, .. } | Call::Reattach { registration, .. } => {
                match registration {
                    Registration::Worker(worker) => Some(Self::ReadId(worker.version)),
                    Registration::Stage(stage) => Some(Self::ReadId(stage.version)),
                    Registration::Agent(agent) => Some(Self::ReadId(agent.version)),
                    Registration::Holder(_) => None,
                }
            }
            Call::Catalog(call, _) => Self::from_catalog_call(call),
            Call::Admin(AdminCall::ListLostCells { version, .. }, _) => {
                Some(Self::ReadId(*version))
            }
            Call::Admin(
                AdminCall::GetStatus
                | AdminCall::ListRequests { .. }
                | AdminCall::GetIncarnation(_)
                | AdminCall::CancelRequest(..)
                | AdminCall::ForgetNode(_)
                | AdminCall::RevokeCredentials { .. }
                | AdminCall::ListNodes
                | AdminCall::ReportCopyRun(..)
                | AdminCall::ListChanges { .. }
                | AdminCall::RecordCredential { .. },
                _,
            )
            | Call::Finish { .. } => None,
        }
    }

    fn from_catalog_call(call: &CatalogCall) -> Option<Self> {
        Some(match call {
            CatalogCall::Resolve { name, .. } | CatalogCall::ResolveLatest(name) => {
                Self::ReadName(name.clone())
            }
            CatalogCall::GetRecords { version, .. }
            | CatalogCall::ListDirectory { version, .. }
            | CatalogCall::GetNodeRecords { version, .. }
            | CatalogCall::ListRepublishedSegments(version)
            | CatalogCall::GetSegmentRecord { version, .. }
            | CatalogCall::Replication(
                ReplicationCall::ListBatches { version, .. }
                | ReplicationCall::GetRecords { version, .. }
                | ReplicationCall::FindSegments { version, .. }
                | ReplicationCall::RunCopyTask { version, .. }
                | ReplicationCall::DescribeGroups { version, .. },
            ) => Self::ReadId(*version),
            CatalogCall::Replication(ReplicationCall::StartDrain(_)) => Self::ReadAll,
            CatalogCall::StartPublication(request)
            | CatalogCall::WithdrawPublication(request)
            | CatalogCall::DiscardPublication(request)
            | CatalogCall::Publish(request) => Self::Publish(request.name.clone()),
            CatalogCall::Seal { name, .. }
            | CatalogCall::Remove { name, .. }
            | CatalogCall::RecordInheritedFiles { name, .. }
            | CatalogCall::RemovePaths { name, .. } => Self::Publish(name.clone()),
            CatalogCall::ListVersions { .. }
            | CatalogCall::FindObsoletePublications { .. }
            | CatalogCall::PollTasks { .. }
            | CatalogCall::CompleteTask { .. }
            | CatalogCall::GetNodeVersions { .. }
            | CatalogCall::PingNode { .. }
            | CatalogCall::SetNodeAddresses { .. }
            | CatalogCall::Replication(
                ReplicationCall::CancelDrain(..)
                | ReplicationCall::ListHoldings { .. }
                | ReplicationCall::ListLayers { .. }
                | ReplicationCall::RecordStoredCopies(_)
                | ReplicationCall::RecordCopies { .. }
                | ReplicationCall::RecordDrainedFiles { .. }
                | ReplicationCall::ChangeSettings { .. }
                | ReplicationCall::ListSettings { .. },
            ) => return None,
        })
    }

    /// Fails if `caller` lacks this right in `state`.
    pub fn check_caller(&self, state: &ClusterState, caller: &Identity) -> Result<(), CallError> {
        let dataset = match self {
            Self::Publish(name) => {
                return (state.access).check_publisher(&get_author(caller), name.get_dataset());
            }
            _ if caller.role.reads_all() => None,
            Self::ReadAll => return state.access.check_reader_of_all(&caller.name),
            Self::ReadName(name) => Some(name.get_dataset()),
            Self::ReadId(version) => state.catalog.find_dataset(*version),
        };
        dataset.map_or(Ok(()), |it| state.access.check_reader(&caller.name, it))
    }
}

pub(crate) fn get_author(identity: &Identity) -> Author {
    Author {
        name: identity.name.clone(),
        is_scheduler: identity.role == Role::Scheduler,
    }
}

/// Removes the file names of the datasets that are not `is_readable`.
pub(crate) fn hide_file_names(overview: &mut Overview, is_readable: impl Fn(&str) -> bool) {
    for version in
        (overview.versions.iter_mut()).filter(|version| !is_readable(parse_dataset(&version.name)))
    {
        version.lost_ranges.clear();
        for slice in &mut version.map {
            HIDDEN_FILE_NAME.clone_into(&mut slice.file);
        }
    }
}
