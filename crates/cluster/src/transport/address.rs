//! The address that a node tells others to dial.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    time::Duration,
};

/// How long a node waits for its own host name to be resolved.
const NAME_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// The address from `--advertise`, or else the one that is `bound`. If that is a wildcard, the
/// address by which other machines most likely know this one.
pub(crate) async fn advertised(advertise: Option<&str>, bound: SocketAddr) -> String {
    match advertise {
        Some(host) => with_port(host, bound.port()),
        None if bound.ip().is_unspecified() => with_port(&this_host(bound).await, bound.port()),
        None => bound.to_string(),
    }
}

/// The host in `--advertise`.
pub(crate) fn without_port(advertise: &str) -> &str {
    let is_ip = advertise.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    advertise.rsplit_once(':').filter(|_| !is_ip).map_or(advertise, |(host, _)| host)
}

fn with_port(host: &str, port: u16) -> String {
    if let Ok(ip) = host.trim_matches(['[', ']']).parse::<IpAddr>() {
        SocketAddr::new(ip, port).to_string()
    } else if host.contains(':') {
        host.to_owned()
    } else {
        format!("{host}:{port}")
    }
}

/// This machine's IP address. The host name is tried first, since a batch system's machines often
/// have no default route. Elsewhere the name often resolves only to loopback.
async fn this_host(bound: SocketAddr) -> String {
    let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let lookup =
        tokio::time::timeout(NAME_LOOKUP_TIMEOUT, tokio::net::lookup_host((name.clone(), 0)));
    let named = lookup.await.into_iter().flatten().flatten().map(|address| address.ip());
    let reachable = |ip: &IpAddr| match ip {
        IpAddr::V4(ip) => !ip.is_loopback(),
        IpAddr::V6(ip) => bound.is_ipv6() && !ip.is_loopback() && !ip.is_unicast_link_local(),
    };
    named.chain(on_default_route()).find(reachable).map_or(name, |ip| ip.to_string())
}

/// The source address of the default route. Connecting a UDP socket sends nothing, but makes the
/// kernel choose a route.
fn on_default_route() -> Option<IpAddr> {
    let elsewhere = (Ipv4Addr::new(192, 0, 2, 1), 9);
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(elsewhere).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_option_wins_and_takes_the_port_unless_it_has_one() {
        let bound = "10.0.0.1:7".parse().unwrap();
        for (option, expected) in [
            (None, "10.0.0.1:7"),
            (Some("alder"), "alder:7"),
            (Some("alder:80"), "alder:80"),
            (Some("fd00::3"), "[fd00::3]:7"),
            (Some("[fd00::3]"), "[fd00::3]:7"),
            (Some("[fd00::3]:80"), "[fd00::3]:80"),
        ] {
            assert_eq!(advertised(option, bound).await, expected);
        }
    }

    #[tokio::test]
    async fn everywhere_is_never_advertised() {
        let address = advertised(None, "0.0.0.0:7".parse().unwrap()).await;
        assert!(
            address.ends_with(":7") && !address.starts_with("0.") && !address.starts_with("127.")
        );
    }
}
