//! Links with delay, caps and loss below TCP, in a network namespace of this process's own.
//!
//! Member I reaches member J at `10.I.0.J`, which is routed to the TUN device of I. The packet returns from
//! there with the source `10.J.0.I`, so the answer leaves through the device of J.

mod forwarding;

use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use quorate::cluster::LocalCluster;
use quorate_types::ids::MemberId;

use self::forwarding::Forwarder;
pub use self::forwarding::UdpBlock;

/// The address on which all parties listen.
const LOCAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 1);
const MTU_BYTES: usize = 1500;
/// Holds the network namespace in which the user has started this program.
const PARENT_NAMESPACE_VARIABLE: &str = "QUORATE_BENCH_PARENT_NAMESPACE";
const SYSCTL_FILE: &str = include_str!("../../../../deploy/quorate-sysctl.conf");

/// Replaces this process by the same command in a new network namespace, unless that has happened.
pub fn enter_namespace() -> anyhow::Result<()> {
    let namespace = std::fs::read_link("/proc/self/ns/net").context("packet loss needs Linux")?;
    if std::env::var_os(PARENT_NAMESPACE_VARIABLE).is_none_or(|parent| parent == namespace) {
        let error = Command::new("unshare")
            .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
            .arg("--net")
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(PARENT_NAMESPACE_VARIABLE, namespace)
            .exec();
        return Err(error).context("cannot run unshare");
    }
    run_ip_command("link set lo up")?;
    run_ip_command(&format!("address add {LOCAL_ADDRESS} dev lo"))?;
    // The file's other settings apply to the whole host.
    let lines = SYSCTL_FILE
        .lines()
        .filter_map(|line| line.strip_prefix("net.ipv4."));
    for (name, value) in lines.filter_map(|line| line.split_once(" = ")) {
        std::fs::write(Path::new("/proc/sys/net/ipv4").join(name), value)
            .with_context(|| format!("cannot set net.ipv4.{name}"))?;
    }
    Ok(())
}

/// Carries the packets of a cluster as its links file says, until it is dropped.
#[derive(derive_more::Deref)]
pub struct PacketNetwork(Forwarder);

impl PacketNetwork {
    /// Replaces the link emulation of the stopped `cluster`. Call [`enter_namespace`] first.
    pub fn attach_cluster(
        cluster: &LocalCluster,
        loss_percent: f64,
        seed: u64,
    ) -> anyhow::Result<Self> {
        ensure!(
            (0.0..=100.0).contains(&loss_percent),
            "--loss-percent is {loss_percent}, expected 0 to 100"
        );
        let roster = cluster.get_roster();
        let member_count = roster.iter_members().count();
        ensure!(
            member_count < 255,
            "packet loss supports 254 organizations, not {member_count}"
        );
        let devices = (0..member_count).map(|index| {
            let name = format!("member{index}");
            let device = (tun_rs::DeviceBuilder::new().name(&name).build_sync())
                .context("cannot create a device with /dev/net/tun")?;
            device.set_nonblocking(true)?;
            run_ip_command(&format!(
                "link set {name} mtu {MTU_BYTES} txqueuelen 30000 up"
            ))?;
            run_ip_command(&format!(
                "route add 10.{index}.0.0/16 dev {name} src {LOCAL_ADDRESS}"
            ))?;
            anyhow::Ok(device)
        });
        let devices = devices.collect::<Result<_, _>>()?;

        let mut ports = Vec::new();
        for party in cluster.get_parties().iter() {
            let config: toml::Table =
                std::fs::read_to_string(cluster.get_party_config_path(party))?.parse()?;
            ports.push(
                config["listen_address"]
                    .clone()
                    .try_into::<SocketAddr>()?
                    .port(),
            );
        }
        for (member, _) in roster.iter_members() {
            let parties = cluster
                .get_parties()
                .iter()
                .zip(roster.iter_party_members());
            let addresses = toml::Table::from_iter(parties.map(|(party, bank)| {
                let address = get_address(member, cluster.get_member(party));
                (
                    bank.name.clone(),
                    format!("{address}:{}", ports[party.to_index()]).into(),
                )
            }));
            change_config(&cluster.get_client_config_path(member), &addresses, None)?;
            if let Some(party) = roster.get_party(member) {
                change_config(
                    &cluster.get_party_config_path(party),
                    &addresses,
                    Some(ports[party.to_index()]),
                )?;
            }
        }
        let links_path = cluster
            .get_links_path()
            .context("the cluster has no links file")?;
        Ok(Self(Forwarder::start_threads(
            devices,
            links_path,
            loss_percent,
            seed,
        )?))
    }
}

/// Traffic inside an organization stays on the loopback device.
fn get_address(from: MemberId, to: MemberId) -> Ipv4Addr {
    match from == to {
        true => LOCAL_ADDRESS,
        false => Ipv4Addr::new(10, from.0 as u8, 0, to.0 as u8),
    }
}

/// Changes only keys that every release has.
fn change_config(
    path: &Path,
    addresses: &toml::Table,
    listen_port: Option<u16>,
) -> anyhow::Result<()> {
    let mut config: toml::Table = std::fs::read_to_string(path)?.parse()?;
    let membership = (config
        .get_mut("membership")
        .and_then(toml::Value::as_table_mut))
    .context("the configuration has no membership table")?;
    membership.remove("links_file");
    membership.insert("address_overrides".into(), addresses.clone().into());
    config.extend(listen_port.map(|port| {
        (
            "listen_address".into(),
            format!("{LOCAL_ADDRESS}:{port}").into(),
        )
    }));
    Ok(std::fs::write(path, config.to_string())?)
}

fn run_ip_command(arguments: &str) -> anyhow::Result<()> {
    let status = (Command::new("ip").args(arguments.split(' ')).status())
        .context("cannot run ip, which is in the package iproute2")?;
    ensure!(status.success(), "ip {arguments}: {status}");
    Ok(())
}
