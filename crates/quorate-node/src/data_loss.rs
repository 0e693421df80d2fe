//! `party accept-data-loss`: declares the stores of a stopped party complete without a recovery from its peers.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use quorate_api::names::{get_party_name, get_party_names};
use quorate_api::request::{BackupStatus, RequestBody, ResponseBody};
use quorate_protocol::host::{Chain, has_stored_retirement, is_store_active};
use quorate_transport::membership::{ConfigError, MemberFiles};
use quorate_types::roster::Roster;

use crate::bootstrap::query_peers;
use crate::config::NO_PARTY_CAUSE;
use crate::member_files::find_member_name;
use crate::storage::{IntactReason, PartyStores, Storage, StoreOwner, read_records};
use crate::{NodeConfig, NodeError};

/// A peer that has not answered within this time may hold any backup.
const BACKUP_QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// Lets the peers recover from the stores of all live epochs of the party that the file at `config_path` configures.
/// It is refused if the data directory holds a backup that those stores would replace. Unless
/// `discards_retired_epochs`, it is also refused if only the backups of other banks may hold the data of a retired epoch.
pub async fn accept_data_loss(
    config_path: &Path,
    discards_retired_epochs: bool,
) -> Result<(), NodeError> {
    let (config, files, chain) = NodeConfig::load_file(config_path)?;
    let stores = PartyStores::lock_files(&config.storage)?;
    config.storage.verify_known_epochs(chain.get_roster())?;
    let name = find_member_name(&files, chain.get_roster()).unwrap_or_default();
    let owners = Vec::from_iter(chain.iter_live_epochs().filter_map(|roster| {
        let reason = match roster.get_epoch() == chain.get_roster().get_epoch() {
            true => IntactReason::AcceptedDataLoss,
            false => IntactReason::AcceptedDataLossBeforeRetirement,
        };
        Some((StoreOwner::find_by_name(&roster, &name)?, reason))
    }));
    if owners.is_empty() {
        return Err(ConfigError::new(config_path, NO_PARTY_CAUSE).into());
    }
    refuse_retired_backup(&stores, &chain, &name)?;
    if !discards_retired_epochs {
        refuse_missing_retirement(&stores, &chain, &name)?;
        refuse_too_few_later_stores(&stores, (&files, &chain), &name).await?;
    }
    for (owner, reason) in owners.into_iter().rev() {
        Storage::declare_store_intact(&stores, owner, reason)?;
    }
    Ok(())
}

/// Returns whether the store of the epoch of `roster` is from after the retirement of its predecessor.
fn has_later_store(stores: &PartyStores, roster: &Roster) -> bool {
    read_records(&stores.get_config().get_log_path(roster.get_epoch_version()))
        .is_ok_and(|records| is_store_active(&records) && has_stored_retirement(records))
}

/// Fails if the member `name` has the store of a retired epoch, and no live one from after the retirement that has taken over its results.
fn refuse_retired_backup(stores: &PartyStores, chain: &Chain, name: &str) -> Result<(), NodeError> {
    let config = stores.get_config();
    let has_live_store = |owner| {
        chain.iter_live_epochs().any(|roster| {
            has_later_store(stores, &roster)
                && (stores.has_taken_over_results(roster.get_epoch_version(), owner))
                    .unwrap_or(false)
        })
    };
    for roster in chain.iter_retired_epochs() {
        if let Some(owner) = StoreOwner::find_by_name(&roster, name)
            && !has_live_store(owner)
            && (stores.has_restored_blobs(owner)? || stores.has_unreplaced_blobs(owner)?)
        {
            let successor = (chain.get_roster().iter_epochs())
                .take_while(|later| later.get_epoch() != roster.get_epoch());
            return Err(NodeError::RetiredBackup {
                path: config.select_epoch(&roster).data_directory,
                successor_version: successor
                    .last()
                    .map_or(0, |later| later.get_epoch_version()),
                chain_path: config.get_chain_path(),
            });
        }
    }
    Ok(())
}

/// Fails if the successor of the last retired epoch has a party of the member `name` whose log lacks that retirement.
/// The party would have learned it from any peer with a later backup.
fn refuse_missing_retirement(
    stores: &PartyStores,
    chain: &Chain,
    name: &str,
) -> Result<(), NodeError> {
    let config = stores.get_config();
    if let Some(successor) = chain.iter_live_epochs().last()
        && chain.iter_retired_epochs().next().is_some()
        && StoreOwner::find_by_name(&successor, name).is_some()
        && !read_records(&config.get_log_path(successor.get_epoch_version()))
            .is_ok_and(has_stored_retirement)
    {
        return Err(NodeError::MissingRetirement {
            successor_version: successor.get_epoch_version(),
            chain_path: config.get_chain_path(),
        });
    }
    Ok(())
}

/// Fails if at most t parties have a store from after the last retirement, so that their shares determine no result,
/// while a peer has the store of a retired epoch, or enough parties of that epoch to hold a result have not answered.
async fn refuse_too_few_later_stores(
    stores: &PartyStores,
    (files, chain): (&MemberFiles, &Chain),
    name: &str,
) -> Result<(), NodeError> {
    let epochs = (chain.iter_retired_epochs().next()).zip(chain.iter_live_epochs().last());
    let Some((retired, successor)) =
        epochs.filter(|(_, successor)| StoreOwner::find_by_name(successor, name).is_some())
    else {
        return Ok(());
    };
    let own_status = match has_later_store(stores, &successor) {
        true => BackupStatus::AfterRetirement,
        false => BackupStatus::Absent,
    };
    let mut statuses = BTreeMap::from([(name.to_owned(), own_status)]);
    let list_names = |statuses: &BTreeMap<String, BackupStatus>, expected| {
        let entries = statuses.iter().filter(|&(_, &status)| status == expected);
        Vec::from_iter(entries.map(|(name, _)| name.clone()))
    };
    let parameters = successor.get_parameters();
    let transport = files.build_membership(&successor)?.transport;
    let query = query_peers(transport, RequestBody::GetBackupStatus, |peer, response| {
        if let ResponseBody::BackupStatus(status) = response {
            statuses.insert(get_party_name(&successor, peer), status);
        }
        let store_count = list_names(&statuses, BackupStatus::AfterRetirement).len();
        Ok(store_count > parameters.threshold || statuses.len() == parameters.party_count)
    });
    (tokio::time::timeout(BACKUP_QUERY_TIMEOUT, query).await).unwrap_or(Ok(()))?;

    let store_count = list_names(&statuses, BackupStatus::AfterRetirement).len();
    let holder_names = list_names(&statuses, BackupStatus::BeforeRetirement);
    let mut unknown_names = get_party_names(&retired, retired.get_parties().iter());
    unknown_names.retain(|name| !statuses.contains_key(name));
    if store_count > parameters.threshold
        || (holder_names.is_empty() && unknown_names.len() <= retired.get_parameters().threshold)
    {
        return Ok(());
    }
    Err(NodeError::TooFewLaterStores {
        store_count,
        required_count: parameters.threshold + 1,
        holder_names: [holder_names, unknown_names].concat(),
        successor_version: successor.get_epoch_version(),
        chain_path: stores.get_config().get_chain_path(),
    })
}
