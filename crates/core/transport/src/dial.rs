//! Opening a TCP connection to a host name.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use rand::rngs::{StdRng, SysRng};
use rand::seq::SliceRandom;
use tokio::net::TcpStream;

const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
const NAME_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// `socket_addresses` replaces the resolution of `address`.
pub(crate) async fn resolve_address(
    address: &str,
    socket_addresses: Option<&[SocketAddr]>,
) -> io::Result<Vec<SocketAddr>> {
    Ok(match socket_addresses {
        Some(socket_addresses) => socket_addresses.to_vec(),
        None => tokio::net::lookup_host(address).await?.collect(),
    })
}

/// Completes when `address` no longer resolves to `peer_address`. The name is resolved only after an interval in which
/// `was_used`, and a failure of the resolver changes nothing.
pub(crate) async fn wait_until_name_moves(address: &str, peer_address: SocketAddr, was_used: impl Fn() -> bool) {
    if address.parse::<SocketAddr>().is_ok() {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(NAME_CHECK_INTERVAL).await;
        if was_used() && resolve_address(address, None).await.is_ok_and(|addresses| !addresses.contains(&peer_address))
        {
            return;
        }
    }
}

/// Connects to a random one of `candidates`, so that one DNS name spreads new clients over several servers. Also returns
/// that candidate.
pub(crate) async fn connect_any_address(mut candidates: Vec<SocketAddr>) -> io::Result<(TcpStream, SocketAddr)> {
    // The thread-local generator would give every child of a forking server the same order.
    candidates.shuffle(&mut StdRng::try_from_rng(&mut SysRng).map_err(io::Error::other)?);
    race_connections(candidates, |address| async move { Ok((TcpStream::connect(address).await?, address)) }).await
}

/// Returns the first connection to succeed. The next attempt starts on a failure or after [`NEXT_ADDRESS_DELAY`].
async fn race_connections<T, F: Future<Output = io::Result<T>>>(
    mut candidates: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::other("the host has no address");
    loop {
        attempts.extend(candidates.pop().map(&connect));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if !candidates.is_empty() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_and_refusing_addresses_are_skipped() {
        let [accepting, refusing, silent] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect_mock = |address| async move {
            if address == silent {
                std::future::pending::<()>().await;
            }
            if address == refusing { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(address) }
        };
        assert_eq!(race_connections(vec![accepting, refusing, silent], connect_mock).await.unwrap(), accepting);
        let error = race_connections(vec![refusing, refusing], connect_mock).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
