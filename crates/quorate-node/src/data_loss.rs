//! `party accept-data-loss`: declares the stores of a stopped party complete without a recovery from its peers.

use std::path::Path;

use quorate_protocol::host::{Chain, has_stored_retirement, is_store_active};
use quorate_transport::membership::ConfigError;

use crate::config::NO_PARTY_CAUSE;
use crate::member_files::find_member_name;
use crate::storage::{IntactReason, PartyStores, Storage, StoreOwner, read_records};
use crate::{NodeConfig, NodeError};

/// Lets the peers recover from the stores of all live epochs of the party that the file at `config_path` configures.
/// It is refused if the data directory holds a backup that those stores would replace. Unless
/// `discards_retired_epochs`, it is also refused if only the backups of other banks may hold the data of a retired epoch.
pub fn accept_data_loss(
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
    }
    for (owner, reason) in owners.into_iter().rev() {
        Storage::declare_store_intact(&stores, owner, reason)?;
    }
    Ok(())
}

/// Fails if the member `name` has restored the store of a retired epoch, and none of a live one from after the retirement.
fn refuse_retired_backup(stores: &PartyStores, chain: &Chain, name: &str) -> Result<(), NodeError> {
    let config = stores.get_config();
    let has_live_store = chain.iter_live_epochs().any(|roster| {
        read_records(&config.get_log_path(roster.get_epoch_version()))
            .is_ok_and(|records| is_store_active(&records) && has_stored_retirement(records))
    });
    for roster in chain.iter_retired_epochs().filter(|_| !has_live_store) {
        if let Some(owner) = StoreOwner::find_by_name(&roster, name)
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
