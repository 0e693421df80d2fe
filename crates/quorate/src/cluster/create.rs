//! Writes the directory of a new cluster.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::Path;

use quorate_client::{ClientConfig, PartyConsent, Policy};
use quorate_engine::engine::EngineConfig;
use quorate_node::storage::StorageConfig;
use quorate_node::{NodeConfig, create_first_store};
use quorate_protocol::directory::DirectoryConfig;
use quorate_transport::Links;
use quorate_transport::membership::{
    IDENTITY_FILE_NAME, MembershipConfig, RosterFile, create_identity_file, create_toml_file,
};
use quorate_types::entropy::Entropy;
use quorate_types::ids::{MemberId, PartyId};
use quorate_types::roster::Roster;
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{
    CLIENT_CONFIG_FILE_NAME, ClusterError, ClusterOptions, LINKS_FILE_NAME, LocalCluster,
    OPTIONS_FILE_NAME, PARTY_CONFIG_FILE_NAME, PID_FILE_NAME, ROSTER_FILE_NAME, WithPath, ports,
};

/// Which members a host has, and where the parties listen.
struct Placement<'a> {
    party_addresses: Vec<String>,
    is_local: &'a dyn Fn(MemberId) -> bool,
    /// Returns the address at which the local party with an index listens, and that of its metrics.
    get_local_addresses: &'a dyn Fn(usize) -> Result<(SocketAddr, SocketAddr), ClusterError>,
    local_party_count: usize,
}

impl LocalCluster {
    /// Generates keys and configuration files in `directory`, without starting a party.
    /// `executable` is the `quorate` binary. No existing file is overwritten.
    pub fn create_cluster(
        directory: &Path,
        options: &ClusterOptions,
        executable: &Path,
    ) -> Result<Self, ClusterError> {
        let party_count = options.resolve_defaults()?.1.party_count;
        let addresses = ports::allocate_addresses(2 * party_count)?;
        let (listen_addresses, metrics_addresses) = addresses.split_at(party_count);
        let placement = Placement {
            party_addresses: Vec::from_iter(listen_addresses.iter().map(ToString::to_string)),
            is_local: &|_| true,
            get_local_addresses: &|index| Ok((listen_addresses[index], metrics_addresses[index])),
            local_party_count: party_count,
        };
        Self::write_files(
            directory,
            options,
            executable,
            &placement,
            &mut Entropy::System,
        )
    }

    /// Like [`Self::create_cluster`], for one host of a test cluster whose parties listen at `party_addresses`.
    /// It has the members that are `is_local`. All keys derive from `options.seed`, so they protect nothing.
    pub fn create_host(
        directory: &Path,
        options: &ClusterOptions,
        executable: &Path,
        party_addresses: &[String],
        is_local: impl Fn(MemberId) -> bool,
    ) -> Result<Self, ClusterError> {
        let get_local_addresses = |index: usize| {
            let address = &party_addresses[index];
            let resolved = address
                .to_socket_addrs()
                .ok()
                .and_then(|mut all| all.next());
            let listen_address = resolved.ok_or_else(|| {
                ClusterError::Usage(format!(
                    "cannot resolve the address {address:?}; expected HOST:PORT"
                ))
            })?;
            Ok((listen_address, ports::allocate_addresses(1)?[0]))
        };
        let placement = Placement {
            party_addresses: party_addresses.to_vec(),
            is_local: &is_local,
            get_local_addresses: &get_local_addresses,
            local_party_count: 1,
        };
        let random = &mut ChaCha20Rng::seed_from_u64(options.seed.unwrap_or_default());
        Self::write_files(directory, options, executable, &placement, random)
    }

    fn write_files(
        directory: &Path,
        options: &ClusterOptions,
        executable: &Path,
        placement: &Placement,
        random: &mut impl CryptoRng,
    ) -> Result<Self, ClusterError> {
        let (resolved, parameters) = options.resolve_defaults()?;
        let party_count = parameters.party_count;
        let bank_count = resolved.bank_count.unwrap_or(party_count);
        let (roster, identities) = Roster::generate_with_banks(parameters, bank_count, random);
        let latency = options.latency_ms.unwrap_or_default();
        let links = options.has_emulation().then(|| {
            let seed = resolved.seed.unwrap_or_default();
            Links::new(
                party_count,
                party_count + 1,
                latency.min_ms..=latency.max_ms,
                options.bandwidth_mbit,
                seed,
            )
        });

        std::fs::create_dir_all(directory).with_path(directory)?;
        if let Some(links) = &links {
            links.write_file(&directory.join(LINKS_FILE_NAME))?;
        }
        let names = roster
            .iter_party_members()
            .map(|member| member.name.clone());
        let roster_file = RosterFile {
            addresses: names
                .zip(placement.party_addresses.iter().cloned())
                .collect(),
            roster: roster.clone(),
        };
        create_toml_file(&directory.join(ROSTER_FILE_NAME), &roster_file)?;

        let members = roster.iter_members().zip(&identities);
        for ((id, member), identity) in members.filter(|((id, _), _)| (placement.is_local)(*id)) {
            let member_directory = directory.join(&member.name);
            std::fs::create_dir_all(&member_directory).with_path(&member_directory)?;
            create_identity_file(&member_directory.join(IDENTITY_FILE_NAME), identity)?;
            create_client_config(&member_directory, &roster, options)?;
            if let Some(index) = roster.get_party(id).map(PartyId::to_index) {
                let config_path = member_directory.join(PARTY_CONFIG_FILE_NAME);
                let addresses = (placement.get_local_addresses)(index)?;
                create_party_config(
                    &config_path,
                    addresses,
                    placement.local_party_count,
                    options,
                )?;
                create_first_store(&config_path)?;
            }
        }
        // Written last, because it marks the directory as a complete cluster.
        create_toml_file(&directory.join(OPTIONS_FILE_NAME), &resolved)?;
        Self::open_cluster(directory, executable)
    }
}

/// Writes the `client.toml` of a member of `roster` into its `directory`.
pub(super) fn create_client_config(
    directory: &Path,
    roster: &Roster,
    options: &ClusterOptions,
) -> Result<(), ClusterError> {
    let config = ClientConfig {
        membership: build_membership_config(options),
        policy: Policy {
            follow_up_window_seconds: if options.allows_follow_ups { 3600 } else { 0 },
            max_follow_up_count: if options.allows_follow_ups { 8 } else { 0 },
            ..Policy::new_for_local_cluster().with_added_clients(roster)
        },
        consent: PartyConsent::new(roster),
    };
    Ok(create_toml_file(
        &directory.join(CLIENT_CONFIG_FILE_NAME),
        &config,
    )?)
}

/// Writes the `party.toml` of one of `party_count` parties to `path`.
pub(super) fn create_party_config(
    path: &Path,
    (listen_address, metrics_address): (SocketAddr, SocketAddr),
    party_count: usize,
    options: &ClusterOptions,
) -> Result<(), ClusterError> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let config = NodeConfig {
        listen_address,
        metrics_address: Some(metrics_address),
        pid_file: Some(PID_FILE_NAME.into()),
        // The parties share the cores, and are rarely all busy at once.
        compute_thread_count: NonZeroUsize::new(
            (2 * core_count / party_count).clamp(2, core_count.max(2)),
        ),
        io_thread_count: None,
        membership: build_membership_config(options),
        storage: StorageConfig::default(),
        engine: EngineConfig {
            committee_size: options.committee_size,
            ..EngineConfig::default()
        },
        directory: DirectoryConfig::default(),
    };
    Ok(create_toml_file(path, &config)?)
}

fn build_membership_config(options: &ClusterOptions) -> MembershipConfig {
    MembershipConfig {
        identity_file: Some(IDENTITY_FILE_NAME.into()),
        identity_command: None,
        roster_file: Path::new("..").join(ROSTER_FILE_NAME),
        roster_fingerprint: None,
        links_file: options
            .has_emulation()
            .then(|| Path::new("..").join(LINKS_FILE_NAME)),
        address_overrides: BTreeMap::new(),
    }
}
