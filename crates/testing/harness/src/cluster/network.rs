//! A TCP forwarder for each ordered pair of nodes. Rules partition, slow or redirect the links without privileges.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 16 << 10;
const MAX_QUEUED_CHUNK_COUNT: usize = 256;

/// Nodes are indices into the cluster's process list.
pub struct Rule {
    pub sources: Vec<usize>,
    pub targets: Vec<usize>,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// Bytes from a source to a target arrive only after the rule ends, as with lost and retransmitted packets.
    BlockBytes,
    /// Connections that a source opens to a target carry nothing. Those that the target opens still work.
    BlockConnections,
    /// Adds latency to the bytes from a source to a target.
    Delay(Duration),
    /// Limits the bytes per second from a source to a target.
    Throttle(u32),
    /// Connections that a source opens to a target reach this address instead. Open ones are closed.
    Redirect(SocketAddr),
}

type Rules = Vec<Arc<Rule>>;

#[derive(Default)]
pub struct Network {
    rules: watch::Sender<Rules>,
    listeners: JoinSet<()>,
}

/// Removes its rule when dropped.
#[must_use]
pub struct RuleGuard<'a>(&'a Network, Arc<Rule>);

#[derive(Clone)]
struct Link {
    source: usize,
    target: usize,
    target_address: SocketAddr,
    rules: watch::Receiver<Rules>,
}

impl Network {
    /// Returns the address at which `source` reaches `target`.
    pub async fn add_link(&mut self, source: usize, target: usize, target_address: SocketAddr) -> Result<String> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?.to_string();
        let link = Link { source, target, target_address, rules: self.rules.subscribe() };
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(link.clone().forward_connection(socket));
            }
        });
        Ok(address)
    }

    pub fn add_rule(&self, rule: Rule) -> RuleGuard<'_> {
        let rule = Arc::new(rule);
        self.rules.send_modify(|rules| rules.push(rule.clone()));
        RuleGuard(self, rule)
    }
}

impl Drop for RuleGuard<'_> {
    fn drop(&mut self) {
        self.0.rules.send_modify(|rules| rules.retain(|rule| !Arc::ptr_eq(rule, &self.1)));
    }
}

impl Link {
    async fn forward_connection(self, mut inbound: TcpStream) -> Result<()> {
        let address = self.resolve_address(&self.rules.borrow());
        let outbound = TcpStream::connect(address).await;
        if outbound.is_err() {
            // Across a partition, a dead target is indistinguishable from a live one.
            self.wait_until_open(self.target, self.source).await?;
        }
        let mut outbound = outbound?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
            (inbound.split(), outbound.split());
        let directions = futures::future::try_join(
            self.forward_bytes(inbound_reader, outbound_writer, self.source, self.target),
            self.forward_bytes(outbound_reader, inbound_writer, self.target, self.source),
        );
        let mut rules = self.rules.clone();
        tokio::select! {
            result = directions => result.map(drop),
            _ = rules.wait_for(|rules| self.resolve_address(rules) != address) => Ok(()),
        }
    }

    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        from: usize,
        to: usize,
    ) -> Result<()> {
        let (sender, mut chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let read_chunks = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                sender.send((Instant::now(), buffer[..length].to_vec())).await?;
            }
            anyhow::Ok(())
        };
        let write_chunks = async {
            while let Some((received_at, chunk)) = chunks.recv().await {
                for effect in self.wait_until_open(from, to).await? {
                    match effect {
                        Effect::Delay(delay) => sleep_until(received_at + delay).await,
                        Effect::Throttle(rate) => sleep(Duration::from_secs(chunk.len() as u64) / rate).await,
                        _ => {}
                    }
                }
                writer.write_all(&chunk).await?;
            }
            self.wait_until_open(from, to).await?;
            Ok(writer.shutdown().await?)
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }

    /// Waits until bytes may pass from `from` to `to`, and returns the effects on that direction.
    async fn wait_until_open(&self, from: usize, to: usize) -> Result<Vec<Effect>> {
        let is_open = |rules: &Rules| {
            list_effects(rules, from, to).all(|effect| effect != Effect::BlockBytes)
                && list_effects(rules, self.source, self.target).all(|effect| effect != Effect::BlockConnections)
        };
        Ok(list_effects(&*self.rules.clone().wait_for(is_open).await?, from, to).collect())
    }

    fn resolve_address(&self, rules: &Rules) -> SocketAddr {
        let get_address = |effect| if let Effect::Redirect(address) = effect { Some(address) } else { None };
        list_effects(rules, self.source, self.target).find_map(get_address).unwrap_or(self.target_address)
    }
}

fn list_effects(rules: &Rules, from: usize, to: usize) -> impl Iterator<Item = Effect> {
    rules.iter().filter(move |rule| rule.sources.contains(&from) && rule.targets.contains(&to)).map(|rule| rule.effect)
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn one_way_partition_holds_one_direction_until_it_ends() -> Result<()> {
        let (mut network, server) = (Network::default(), TcpListener::bind("127.0.0.1:0").await?);
        let mut source = TcpStream::connect(network.add_link(0, 1, server.local_addr()?).await?).await?;
        let (mut target, _) = server.accept().await?;
        let guard = network.add_rule(Rule { sources: vec![0], targets: vec![1], effect: Effect::BlockBytes });
        source.write_u8(1).await?;
        target.write_u8(2).await?;
        assert_eq!(source.read_u8().await?, 2);
        assert!(timeout(Duration::from_millis(200), target.read_u8()).await.is_err());
        drop(guard);
        assert_eq!(target.read_u8().await?, 1);
        Ok(())
    }
}
