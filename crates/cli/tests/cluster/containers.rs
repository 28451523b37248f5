//! The Helm chart's pods, run as processes. Each gets a directory that stands for the root of its file system.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tpir_fixtures::files::read_files;
use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_repository_path};

const METRICS_PORT_OFFSET: u16 = 40;
const PAGE_CLAIM_NAME: &str = "page";
/// As docs/deployment.md sets it.
const DATA_DIRECTORY: &str = "/var/lib/tpir/data";

struct Pod {
    /// The pod's only container.
    container: Value,
    root: PathBuf,
    /// The mount points of the volumes that end with the pod.
    ephemeral_paths: Vec<PathBuf>,
}

impl Pod {
    /// Creates the volumes of `workload`. Its Secret is the directory of that name in `nodes_directory`.
    fn new(fixture: &Fixture, workload: &Value, nodes_directory: &str) -> Self {
        let (pod, name) = (&workload["spec"]["template"]["spec"], workload["metadata"]["name"].as_str().unwrap());
        let (container, root) = (pod["containers"][0].clone(), fixture.get_path(name));
        let mut ephemeral_paths = Vec::new();
        for mount in container["volumeMounts"].as_array().unwrap() {
            let path = PathBuf::from(format!("{}{}", root.display(), mount["mountPath"].as_str().unwrap()));
            fs::create_dir_all(&path).unwrap();
            let Some(volume) = pod["volumes"].as_array().unwrap().iter().find(|volume| volume["name"] == mount["name"])
            else {
                let claims = workload["spec"]["volumeClaimTemplates"].as_array().unwrap();
                assert!(claims.iter().any(|claim| claim["metadata"]["name"] == mount["name"]), "{mount}");
                fs::create_dir(path.join("lost+found")).unwrap();
                continue;
            };
            ephemeral_paths.extend(volume["emptyDir"].is_object().then(|| path.clone()));
            if volume["persistentVolumeClaim"]["claimName"] == PAGE_CLAIM_NAME {
                assert_eq!(mount["subPath"], "site");
                fs::write(path.join("index.html"), "<body>").unwrap();
            }
            let Some(secret_name) = volume["secret"]["secretName"].as_str() else { continue };
            for (file, bytes) in read_files(&fixture.get_path(nodes_directory).join(secret_name)) {
                let text = String::from_utf8(bytes).unwrap();
                let text = text.replace(DATA_DIRECTORY, &format!("{}{DATA_DIRECTORY}", root.display()));
                fs::write(path.join(file.file_name().unwrap()), text).unwrap();
            }
        }
        Self { container, root, ephemeral_paths }
    }

    /// Returns `tpir` with only the container's environment.
    fn create_command<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Command {
        let relocate =
            |text: &str| if text.starts_with('/') { format!("{}{text}", self.root.display()) } else { text.into() };
        let mut command = Command::new(env!("CARGO_BIN_EXE_tpir"));
        command.current_dir(&self.root).args(arguments.into_iter().map(relocate)).env_clear();
        for variable in self.container["env"].as_array().unwrap() {
            command.env(variable["name"].as_str().unwrap(), relocate(variable["value"].as_str().unwrap()));
        }
        command
    }

    /// Stands for a new pod.
    fn spawn_node(&self) -> ChildGuard {
        for path in &self.ephemeral_paths {
            fs::remove_dir_all(path).and_then(|()| fs::create_dir(path)).unwrap();
        }
        let arguments = self.container["args"].as_array().unwrap().iter().map(|argument| argument.as_str().unwrap());
        let log = fs::File::create(self.root.with_extension("log")).unwrap();
        ChildGuard(self.create_command(arguments).stderr(log).spawn().unwrap())
    }

    fn passes_probe(&self, probe_name: &str) -> bool {
        let request = &self.container[probe_name]["httpGet"];
        let port = self.container["ports"].as_array().unwrap().iter().find(|port| port["name"] == request["port"]);
        let address = format!("127.0.0.1:{}", port.unwrap()["containerPort"]).parse().unwrap();
        fetch_http(address, request["path"].as_str().unwrap()).is_some_and(|reply| reply.status().is_success())
    }

    /// Returns the files that are not in a writable volume.
    fn read_immutable_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let mounts =
            self.container["volumeMounts"].as_array().unwrap().iter().filter(|mount| mount["readOnly"] != true);
        let writable_paths =
            Vec::from_iter(mounts.map(|mount| self.root.join(&mount["mountPath"].as_str().unwrap()[1..])));
        let mut files = read_files(&self.root);
        files.retain(|path, _| !writable_paths.iter().any(|writable| self.root.join(path).starts_with(writable)));
        files
    }
}

fn render_pods(fixture: &Fixture, release: &str, nodes: Value) -> Vec<Pod> {
    fixture.write_file("values.json", json!({ "image": "tpir", "nodes": nodes }).to_string());
    let mut helm = Command::new("helm");
    helm.args(["template", release]).arg(get_repository_path("deploy/helm/tpir"));
    let mut helm = helm.arg("--values").arg(fixture.get_path("values.json")).stdout(Stdio::piped()).spawn().unwrap();
    let output = Command::new("yq").arg("--output-format=json").stdin(helm.stdout.take().unwrap()).output().unwrap();
    assert!(helm.wait().unwrap().success() && output.status.success(), "{output:?}");
    let resources = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
    let (workloads, others): (Vec<_>, Vec<_>) =
        resources.partition(|resource| resource["spec"]["template"].is_object());
    for volume in
        workloads.iter().flat_map(|workload| workload["spec"]["template"]["spec"]["volumes"].as_array().unwrap())
    {
        let name = &volume["persistentVolumeClaim"]["claimName"];
        let is_claim =
            |resource: &Value| resource["kind"] == "PersistentVolumeClaim" && resource["metadata"]["name"] == *name;
        assert!(name.is_null() || name == PAGE_CLAIM_NAME || others.iter().any(is_claim), "{volume}");
    }
    workloads.iter().map(|workload| Pod::new(fixture, workload, &format!("{release}/nodes"))).collect()
}

#[test]
#[ignore = "needs helm and yq on PATH; scripts/test runs it"]
fn helm_renders_pods_that_serve_drain_and_restart_on_their_volumes() {
    let fixture = Fixture::new();
    // Returns a node's keys in its organisation's file, and its values for the chart.
    let describe_node = |role: &str, port_index: u16| {
        let [address, metrics] = [0, METRICS_PORT_OFFSET].map(|offset| fixture.ports.get_address(port_index + offset));
        let keys = match role {
            "scan" => format!("name = 'scan', address = '{address}', scan.thread_count = 1"),
            "relay" => format!(
                "name = 'relay', url = 'https://{address}', needs_public_certificate = false, relay.page_directory = 'site'"
            ),
            _ => format!("address = '{address}', data_directory = '{DATA_DIRECTORY}'"),
        };
        let values = json!({ "role": role, "port": address.port(), "metricsPort": metrics.port() });
        (format!("{{ {keys}, node.metrics_listen = '{metrics}' }}"), values)
    };
    let mut operators = Vec::new();
    for id in 1..=7 {
        let (mirror, scan) = (describe_node("mirror", 10 + id), describe_node("scan", 20 + id));
        fs::create_dir(fixture.get_path(&format!("operator-{id}"))).unwrap();
        let header = format!("id = {id}\nname = 'n'\ndeployment_file = '../owner/keys/deployment.toml'");
        let text = format!("{header}\nmirror = {}\nscan_servers = [{}]", mirror.0, scan.0);
        fixture.write_file(&format!("operator-{id}/operator.toml"), text);
        fixture.run_command(&format!("operator apply operator-{id}/operator.toml"));
        operators.push((format!("operator-{id}"), json!({ "mirror": mirror.1, "scan": scan.1 })));
    }
    let (publishers, relay) = ([0, 1, 2].map(|index| describe_node("publisher", index)), describe_node("relay", 3));
    let descriptors = Vec::from_iter((1..=7).map(|id| format!("../operator-{id}/keys/descriptor.toml")));
    let publisher_keys = publishers.each_ref().map(|publisher| &*publisher.0).join(", ");
    fs::create_dir(fixture.get_path("owner")).unwrap();
    let text = format!("descriptors = {descriptors:?}\npublishers = [{publisher_keys}]\nrelays = [{}]", relay.0);
    fixture.write_file("owner/owner.toml", text);
    fixture.run_command("owner apply owner/owner.toml");
    let mut nodes = json!({ "relay": relay.1 });
    nodes["relay"]["pageVolume"] = json!({ "persistentVolumeClaim": { "claimName": PAGE_CLAIM_NAME } });
    for (index, (_, values)) in publishers.into_iter().enumerate() {
        nodes[format!("publisher-{index}")] = values;
    }
    let mut pods = render_pods(&fixture, "owner", nodes);
    for (release, nodes) in operators {
        fixture.run_command(&format!("operator apply {release}/operator.toml"));
        pods.extend(render_pods(&fixture, &release, nodes));
    }
    assert_eq!(pods.len(), 3 + 1 + 2 * 7);
    let expected_files = Vec::from_iter(pods.iter().map(Pod::read_immutable_files));

    let publisher = pods.iter().find(|pod| pod.root.ends_with("owner-publisher-0")).unwrap();
    fixture.write_file("editor.toml", fixture.read_file("owner/keys/editor.toml"));
    fs::copy(fixture.get_path("editor.toml"), publisher.root.join("tmp/editor.toml")).unwrap();
    let arguments = "table create --config /etc/tpir/config.toml --editor-config /tmp/editor.toml --synthetic 10x10";
    assert!(publisher.create_command(arguments.split(' ')).status().unwrap().success());
    fixture
        .write_file("client.toml", format!("direct_fallback = false\n{}", fixture.read_file("owner/keys/client.toml")));

    let mut version = None;
    for _ in 0..2 {
        let mut children = Vec::from_iter(pods.iter().map(Pod::spawn_node));
        for pod in &pods {
            wait_until(&format!("{} is ready", pod.root.display()), || pod.passes_probe("readinessProbe"));
            assert!(pod.passes_probe("livenessProbe"));
        }
        let version = *version.get_or_insert_with(|| {
            fixture.run_command("owner suspend 3 --config owner/nodes/publisher-0/config.toml");
            fixture.put_value("new", b"value")
        });
        let advice = crate::revocation::fetch_advice(&fixture.load_client_config().operators[0]);
        assert!(advice.contains("suspect=3"), "{advice}");
        assert_eq!(fixture.get_value("new", version), b"value");
        for (pod, child) in pods.iter().zip(&children) {
            kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
            wait_until("the pod drains", || !pod.passes_probe("readinessProbe"));
        }
        assert!(children.iter_mut().all(|child| child.0.wait().unwrap().success()));
    }
    assert_eq!(Vec::from_iter(pods.iter().map(Pod::read_immutable_files)), expected_files);
}

#[test]
#[ignore = "needs helm on PATH; scripts/test runs it"]
fn helm_refuses_values_that_it_would_ignore_or_that_kubernetes_rejects() {
    for (name, setting, expected_message) in [
        ("scan", "data.sizee=900Gi", "nodes.scan.data has the unknown key sizee"),
        ("scan", "replicas=3", "valid only for a relay"),
        ("Scan_A", "metricsPort=9700", "must consist of lowercase letters"),
    ] {
        let values = format!("image=tpir,nodes.{name}.role=scan,nodes.{name}.port=443,nodes.{name}.{setting}");
        let mut helm = Command::new("helm");
        let output =
            helm.args(["template", "--set", &values]).arg(get_repository_path("deploy/helm/tpir")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected_message), "{output:?}");
    }
}
