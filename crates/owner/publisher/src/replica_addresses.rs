//! The addresses at which this replica reaches the others.
//!
//! They are the `publishers` of the deployment file. If the owner changes one there, the replica follows as soon as the
//! moved replica calls from it, with the same effect as a restart. See `journal/wrong-server.md`.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::{GroupDescription, GroupMember};
use tpir_replication::{SourceClient, run_blocking};
use tpir_server_runtime::Node;
use tpir_table::TableId;
use tpir_transport::{HttpClient, TlsClientConfig};

/// A hung disk must not keep a replica that has not moved from joining.
const FILE_READ_TIMEOUT: Duration = Duration::from_secs(1);
const DESCRIPTION_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct ReplicaAddresses {
    deployment_file: PathBuf,
    table_id: TableId,
    tls: TlsClientConfig,
    state: Mutex<State>,
}

struct State {
    /// By replica index.
    addresses: Vec<String>,
    /// The replicas that have stated the description of `addresses`.
    joined_indices: Vec<usize>,
    /// Each with its replica's index.
    clients: Vec<(usize, HttpClient)>,
}

impl State {
    fn iterate_clients(&self, replica_index: usize) -> impl Iterator<Item = &HttpClient> {
        self.clients.iter().filter(move |&&(index, _)| index == replica_index).map(|(_, client)| client)
    }
}

impl ReplicaAddresses {
    pub fn new(node: &Node) -> Self {
        Self {
            deployment_file: node.config().deployment_file.clone(),
            table_id: node.deployment().table_id,
            tls: node.get_owner_tls(),
            state: Mutex::new(State {
                addresses: node.deployment().publishers.clone(),
                joined_indices: Vec::new(),
                clients: Vec::new(),
            }),
        }
    }

    pub fn get_address(&self, replica_index: usize) -> String {
        self.state.lock().addresses[replica_index].clone()
    }

    pub fn describe_group(&self) -> GroupDescription {
        GroupDescription::new(&self.state.lock().addresses)
    }

    /// `own_index` is that of this replica.
    pub fn list_members(&self, own_index: usize) -> Vec<GroupMember> {
        let State { addresses, joined_indices, .. } = &*self.state.lock();
        let has_joined = |index| index == own_index || joined_indices.contains(&index);
        let members = addresses.iter().cloned().enumerate();
        members.map(|(index, address)| GroupMember { address, has_joined: has_joined(index) }).collect()
    }

    /// Polls each other replica until it states this replica's description, and again after every move. Mirrors that lack
    /// a moved replica's address learn in this way that it has left the former group.
    pub async fn follow_descriptions(&self, own_index: usize) -> Infallible {
        let follow_replica = async |index: usize| {
            let mut client: Option<SourceClient> = None;
            loop {
                let (description, member) = (self.describe_group(), self.list_members(own_index).swap_remove(index));
                client.take_if(|client| member.has_joined || client.address() != member.address);
                if !member.has_joined {
                    let client =
                        client.get_or_insert_with(|| SourceClient::new(self.create_temporary_client(&member.address)));
                    if client.get_head().await.is_ok_and(|reply| reply.group == Some(description)) {
                        let mut state = self.state.lock();
                        if state.addresses[index] == member.address
                            && GroupDescription::new(&state.addresses) == description
                        {
                            state.joined_indices.push(index);
                        }
                    }
                }
                tokio::time::sleep(DESCRIPTION_POLL_INTERVAL).await;
            }
        };
        join_all((0..self.describe_group().replica_count).map(follow_replica)).await;
        std::future::pending().await
    }

    /// Returns a client for each replica, this one included. Each follows its replica for the life of the process.
    pub fn create_clients(&self) -> Vec<HttpClient> {
        let mut state = self.state.lock();
        let clients = Vec::from_iter(state.addresses.iter().map(|address| self.create_temporary_client(address)));
        state.clients.extend(clients.iter().cloned().enumerate());
        clients
    }

    pub fn create_temporary_client(&self, address: &str) -> HttpClient {
        HttpClient::new(address, &self.tls)
    }

    /// Returns the address that the deployment file now has for the replica, if it is not the one in use. A file that
    /// is invalid or describes another table or another number of replicas has none.
    pub async fn read_new_address(&self, replica_index: usize) -> Option<String> {
        let path = self.deployment_file.clone();
        let read_file = run_blocking(move || tpir_files::load_toml::<Deployment>(&path));
        let mut deployment = tokio::time::timeout(FILE_READ_TIMEOUT, read_file).await.ok()?.ok()?;
        let addresses = &self.state.lock().addresses;
        let is_same_group = deployment.table_id == self.table_id && deployment.publishers.len() == addresses.len();
        let address = is_same_group.then(|| deployment.publishers.swap_remove(replica_index));
        address.filter(|address| *address != addresses[replica_index])
    }

    /// Makes every client of the replica resolve its name again.
    pub fn retire_connections(&self, replica_index: usize) {
        self.state.lock().iterate_clients(replica_index).for_each(HttpClient::retire_connection);
    }

    /// Closes every connection to the replica's former address. Returns whether `address` is new.
    pub fn move_replica(&self, replica_index: usize, address: &str) -> bool {
        let mut state = self.state.lock();
        if state.addresses[replica_index] == address {
            return false;
        }
        tracing::info!(replica_index, address, "a replica has moved to its new address in the deployment file");
        state.addresses[replica_index] = address.into();
        state.joined_indices.clear();
        state.iterate_clients(replica_index).for_each(|client| client.redirect_connections(address));
        true
    }
}
