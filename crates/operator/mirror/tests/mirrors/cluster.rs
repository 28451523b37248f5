//! Each node runs on its own runtime, so dropping that stops it abruptly.

use std::collections::HashMap;
use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;

use axum::Router;
use axum::middleware::map_response;
use axum::response::Response;
use tokio::runtime::{Builder, Runtime};
use tpir_fixtures::deployment::{OWNER, TestDeployment};
use tpir_fixtures::feed::poll_feed;
use tpir_fixtures::files::{copy_directory, snapshot_directory};
use tpir_fixtures::slow_link::{RateLimits, run_slow_link};
use tpir_fixtures::table::{TestTable, open_store, sign_acknowledgment};
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_mirror::Config;
use tpir_protocol::encode;
use tpir_protocol::feed::{PollReply, PollRequest, Shard};
use tpir_protocol::replication::{GROUP_HEADER, GroupDescription};
use tpir_replication::{Position, Source, SourceStatus};
use tpir_server_runtime::Node;
use tpir_store::Store;

#[derive(Clone, Copy, PartialEq)]
pub enum Restore {
    DataDirectory,
    /// The data directory and the high-water mark.
    Files,
    /// Like `Files`, but nothing shows that they are copies, as after a rollback of the block device.
    Blocks,
}

pub struct Cluster {
    nodes: HashMap<usize, Runtime>,
    pub runtime: Runtime,
    /// The publisher's table, store and routes.
    pub table: TestTable,
    pub store: Store,
    pub source: Source,
    pub deployment: TestDeployment,
}

impl Cluster {
    /// Starts the publisher and `mirrors`, and waits until they report a head.
    pub fn start(mirrors: impl IntoIterator<Item = usize> + Clone) -> Self {
        let (deployment, table) = (TestDeployment::generate(), TestTable::new(600));
        let store = table.create_store(&create_data_directory(&deployment, "publisher"));
        let source = create_source(&store, true);
        let mut cluster = Self { nodes: HashMap::new(), runtime: create_runtime(), table, store, source, deployment };
        cluster.start_publisher(true);
        mirrors.clone().into_iter().for_each(|index| cluster.start_mirror(index));
        cluster.wait_for_heads(mirrors);
        cluster
    }

    pub fn start_publisher(&mut self, is_confirmed_leader: bool) {
        self.source = create_source(&self.store, is_confirmed_leader);
        self.start_server(OWNER, self.source.build_router());
        wait_until("the publisher listens", || TcpStream::connect(&self.deployment.deployment.publishers[0]).is_ok());
    }

    /// Serves `router` with the identity and the address of organisation `index`, replacing its node.
    pub fn start_server(&mut self, index: usize, router: Router) {
        self.start_unchanged_server(index, if index == OWNER { self.add_group_header(router) } else { router });
    }

    fn add_group_header(&self, router: Router) -> Router {
        let description = GroupDescription::new(&self.deployment.deployment.publishers);
        let headers = [(GROUP_HEADER, hex::encode(encode(&description)))];
        router.layer(map_response(move |response: Response| std::future::ready((headers.clone(), response))))
    }

    /// Like [`Self::start_server`], but a publisher states no group.
    pub fn start_unchanged_server(&mut self, index: usize, router: Router) {
        let config = self.deployment.create_node_config(index);
        self.start_node(index, async move { Node::start("test", &config).await?.serve(router).await });
    }

    pub fn start_mirror(&mut self, index: usize) {
        let config = Config::new(self.deployment.create_node_config(index), self.get_data_directory(index));
        self.start_node(index, tpir_mirror::run(config));
    }

    /// Starts the publisher or a mirror behind a proxy that limits each connection to `bytes_per_second`.
    pub fn start_on_slow_link(&mut self, index: usize, bytes_per_second: usize) {
        self.stop_node(index);
        let mut node_config = self.deployment.create_node_config(index);
        let upstream = self.deployment.ports.get_address(20 + index as u16);
        let address = std::mem::replace(&mut node_config.listen, upstream);
        let (config, router) = (
            Config::new(node_config, self.get_data_directory(index)),
            self.add_group_header(self.source.build_router()),
        );
        self.start_node(index, async move {
            tokio::spawn(run_slow_link(
                tokio::net::TcpListener::bind(address).await?,
                upstream,
                RateLimits { requests: None, replies: Some(bytes_per_second) },
            ));
            match index {
                OWNER => Node::start("test", &config.node).await?.serve(router).await,
                _ => tpir_mirror::run(config).await,
            }
        });
        wait_until("the node listens", || {
            [address, upstream].iter().all(|address| TcpStream::connect(address).is_ok())
        });
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes.remove(&index);
    }

    /// Stops the mirror and erases its data directory and its high-water mark.
    pub fn erase_disk(&mut self, index: usize) {
        self.stop_node(index);
        fs::remove_dir_all(self.get_data_directory(index)).unwrap();
        let _ = fs::remove_file(self.get_mark_path(index));
    }

    /// Copies the data directory and the high-water mark of an idle mirror.
    pub fn back_up_mirror(&self, index: usize) {
        snapshot_directory(&self.get_data_directory(index), &self.get_data_directory(format!("backup-{index}")));
        fs::copy(self.get_mark_path(index), self.get_mark_path(format!("backup-{index}"))).unwrap();
    }

    /// Stops the mirror and replaces its files with the backup.
    pub fn restore_mirror(&mut self, index: usize, restore: Restore) {
        self.stop_node(index);
        let (directory, mark_path) = (self.get_data_directory(index), self.get_mark_path(index));
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&self.get_data_directory(format!("backup-{index}")), &directory);
        if restore != Restore::DataDirectory {
            fs::remove_file(&mark_path).unwrap();
            fs::copy(self.get_mark_path(format!("backup-{index}")), &mark_path).unwrap();
        }
        if restore == Restore::Blocks {
            open_store(&directory)
                .unwrap()
                .with_high_water_mark(&mark_path)
                .unwrap()
                .complete_high_water_mark()
                .unwrap();
        }
    }

    pub fn get_mark_path(&self, name: impl ToString) -> PathBuf {
        self.get_data_directory(name).with_added_extension("high-water-mark")
    }

    pub fn get_data_directory(&self, name: impl ToString) -> PathBuf {
        create_data_directory(&self.deployment, &name.to_string())
    }

    /// Returns the new head version.
    pub fn publish_versions(&mut self, version_count: usize) -> u64 {
        for _ in 0..version_count {
            self.store.append(&self.table.apply_random_edits(10)).unwrap();
        }
        self.table.get_position().version
    }

    /// Signs an acknowledgment of the publisher's head, and waits until `mirror_count` mirrors have stored it.
    pub fn acknowledge_head(&self, mirror_count: usize) {
        let version = self.table.get_position().version;
        self.store.record_acknowledgment(sign_acknowledgment(version)).unwrap();
        self.runtime.block_on(self.source.wait_for_acknowledgment(version, mirror_count));
    }

    /// Polls the feed as a scan server would. Returns `None` if the mirror is not listening.
    pub fn poll_feed(&self, index: usize, shard: Shard, position: Position) -> Option<PollReply> {
        let request = PollRequest {
            shard,
            version: position.version,
            manifest_hash: position.manifest_hash,
            wait_ms: 0,
            instance_id: 0,
            loaded_draft_hash: None,
        };
        let client = self.deployment.connect_to_node(index, Some(index));
        self.runtime.block_on(poll_feed(&client, &request, self.deployment.deployment.table_id)).ok()
    }

    /// Names version 0, so that the mirror learns nothing from the request.
    pub fn fetch_head(&self, index: usize) -> Option<u64> {
        self.poll_feed(index, Shard::WHOLE, Position { version: 0, manifest_hash: [0; 32] })?.head_version
    }

    /// Waits until each of `mirrors` reports the publisher's version.
    pub fn wait_for_heads(&self, mirrors: impl IntoIterator<Item = usize>) {
        let version = self.table.get_position().version;
        for index in mirrors {
            wait_until(&format!("mirror {index} reports {version}"), || self.fetch_head(index) == Some(version));
        }
    }

    /// Returns the first head that the mirror reports.
    pub fn wait_for_first_head(&self, index: usize) -> u64 {
        let mut head = None;
        wait_until("the mirror reports a head", || {
            head = self.fetch_head(index);
            head.is_some()
        });
        head.unwrap()
    }

    /// Waits until mirror `index` has failed `count` more times to pull from `source_index`, at most ten a second.
    pub fn wait_for_pull_failures(&self, index: usize, source_index: usize, count: u64) {
        let label = format!("source=\"{}\"", self.deployment.ports.get_address(source_index as u16));
        let fetch_count = || -> Option<u64> {
            let response = tpir_fixtures::fetch_http(self.deployment.ports.get_address(10 + index as u16), "/metrics")?;
            response.body().lines().find(|line| line.contains(&label))?.rsplit(' ').next()?.parse().ok()
        };
        let expected_count = fetch_count().unwrap_or(0) + count;
        wait_until("pulls have failed", || fetch_count() >= Some(expected_count));
    }

    pub fn fetch_metric(&self, index: usize, name: &str) -> Option<u64> {
        fetch_metric(self.deployment.ports.get_address(10 + index as u16), name).map(|value| value as u64)
    }

    fn start_node(&mut self, index: usize, node: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        self.stop_node(index);
        self.nodes.entry(index).or_insert_with(create_runtime).spawn(async { node.await.unwrap() });
    }
}

pub fn create_source(store: &Store, is_confirmed_leader: bool) -> Source {
    Source::new(store.clone(), move || async move { SourceStatus { is_confirmed_leader, ..SourceStatus::default() } })
}

fn create_data_directory(deployment: &TestDeployment, name: &str) -> PathBuf {
    let path = deployment.directory.path().join(format!("data-{name}"));
    fs::create_dir_all(&path).unwrap();
    path
}

fn create_runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}
