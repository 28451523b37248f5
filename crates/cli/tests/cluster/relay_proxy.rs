//! A relay that serves the page, alone and behind nginx with the sample configuration.

use std::fs;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::process::Command;
use std::time::{Duration, SystemTime};

use axum::http::{Request, Response};
use bytes::Bytes;
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tpir_client::{Client, ClientConfig, RefusalReason};
use tpir_fixtures::{fetch_http, wait_until};
use tpir_protocol::decode;
use tpir_protocol::relay::{PART_PATH_PREFIX, RELAYED_QUERY_PATH, VIEW_PATH, ViewReply};
use tpir_transport::browser::RelayTls;
use tpir_transport::{HttpClient, read_body};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address, get_repository_path, sum_metric};

const READER_ADDRESS: &str = "203.0.113.77";

/// An HTTP/2 client of one relay URL.
struct RelayClient {
    url: String,
    client: HttpClient,
    runtime: Runtime,
}

impl RelayClient {
    fn new(config: &ClientConfig) -> Self {
        let (url, tls) = (config.relay_urls[0].clone(), RelayTls::new(config.relay_ca_certificate_pem.as_deref()));
        let client = tls.unwrap().create_client(&url, Default::default()).unwrap();
        Self { url, client, runtime: Runtime::new().unwrap() }
    }

    fn send_request(&self, method: &str, path: &str, headers: &[(&str, &str)]) -> Response<Bytes> {
        let builder = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = headers.iter().fold(builder, |builder, &(name, value)| builder.header(name, value));
        let body = if method == "POST" { vec![0xff; 100_000] } else { Vec::new() };
        self.runtime.block_on(async {
            let (parts, body) = self.client.send(request.body(body.into()).unwrap()).await.unwrap().into_parts();
            Response::from_parts(parts, read_body(body, 1 << 20).await.unwrap())
        })
    }
}

pub fn restart_relay(fixture: &Fixture, edit_config: impl FnOnce(&mut tpir_relay::Config)) {
    let mut config = toml::from_str(&fixture.read_file("relay-0/config.toml")).unwrap();
    edit_config(&mut config);
    fixture.write_file("relay-0/config.toml", toml::to_string(&config).unwrap());
    fixture.stop_processes(Signal::KILL, |process| process.name == "relay-0");
    fixture.start_cluster("");
    fixture.wait_for_relays(7);
}

/// Runs the sample with `replacements`. Writes `proxied.toml`, whose clients use only nginx, and returns its content.
fn start_nginx(fixture: &Fixture, replacements: &[(&str, &str)]) -> (ChildGuard, ClientConfig) {
    let (address, config) = (fixture.ports.get_address(100), fixture.load_client_config());
    let (listen, upstream) = (format!("listen {address}"), config.relay_urls[0].replace("http://", "server "));
    let local_replacements = [
        ("listen 443", listen.as_str()),
        ("server 127.0.0.1:8080", &upstream),
        ("/var/lib/nginx/tpir", "nginx-cache"),
        ("/etc/tpir/fullchain.pem", "relay-0/node.crt"),
        ("/etc/tpir/privkey.pem", "relay-0/node.key"),
        ("access_log off", "access_log nginx-access.log requests"),
    ];
    let mut sample = fs::read_to_string(get_repository_path("deploy/samples/nginx-relay.conf")).unwrap();
    for (old, new) in local_replacements.iter().chain(replacements) {
        assert!(sample.contains(old), "{old}");
        sample = sample.replace(old, new);
    }
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path nginx-{name};"))
        .concat();
    let log_format = "log_format requests '$request_method $uri $status $upstream_cache_status'; access_log off;";
    let main = "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}";
    fixture.write_file("nginx.conf", format!("{main}\nhttp {{ {temporary_paths} {log_format}\n{sample} }}"));
    let mut command = Command::new("nginx");
    // Debian installs it in a directory that only root has on its path.
    command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
    command.arg("-p").arg(fixture.get_path("")).arg("-c").arg(fixture.get_path("nginx.conf"));
    let mut nginx = ChildGuard(command.spawn().expect("nginx is installed"));
    wait_until("nginx listens", || {
        assert_eq!(nginx.0.try_wait().unwrap(), None);
        TcpStream::connect(address).is_ok()
    });
    let config =
        ClientConfig { relay_urls: vec![format!("https://{address}")], direct_fallback: Some(false), ..config };
    fixture.write_file("proxied.toml", toml::to_string(&config).unwrap());
    (nginx, config)
}

fn count_log_lines(fixture: &Fixture, prefix: &str, suffix: &str) -> usize {
    fixture
        .read_file("nginx-access.log")
        .lines()
        .filter(|line| line.starts_with(prefix) && line.ends_with(suffix))
        .count()
}

#[track_caller]
fn assert_readable_refusal(reply: &Response<Bytes>, expected_retry_after: &str) {
    let get_header = |name| reply.headers()[name].to_str().unwrap().to_lowercase();
    assert_eq!(reply.status(), 429);
    assert_eq!(
        ["retry-after", "access-control-allow-origin", "access-control-expose-headers"].map(get_header),
        [expected_retry_after, "*", "retry-after"]
    );
}

#[test]
fn nginx_caches_views_and_parts_but_no_query_and_the_relay_limits_the_address_that_it_states() {
    let fixture = Fixture::new();
    fixture.start_cluster("--relays 1");
    restart_relay(&fixture, |config| {
        config.relay.proxy =
            toml::from_str("networks = ['127.0.0.1/32']\nclient_address.header = 'X-Forwarded-For'").ok();
        config.relay.client_limits.max_requests_per_second = NonZeroU32::MIN;
        config.node.log_filter = Some("warn,tpir=trace".into());
    });
    let (_nginx, config) = start_nginx(&fixture, &[]);
    for value in ["inhaler", "spacer"] {
        let put = format!("put asthma --value {value} --title Asthma --config editor.toml");
        let version = fixture.run_json_command(&put)["version"].clone();
        assert_eq!(
            fixture.run_command(&format!("get asthma --config proxied.toml --min-version {version}")),
            value.as_bytes()
        );
    }
    fixture.assert_exit_code("get absent --config proxied.toml", 1);
    wait_until("the search finds the edit", || {
        fixture.run_json_command("search asthma --config proxied.toml")["hits"][0]["key"] == "asthma"
    });

    let (client, relay) = (RelayClient::new(&config), fixture.find_process("relay-0"));
    for (kind, prefix) in [("view", VIEW_PATH), ("part", PART_PATH_PREFIX)] {
        wait_until(&format!("nginx serves a {kind} from its cache"), || {
            let reply: ViewReply = decode(client.send_request("GET", VIEW_PATH, &[]).body()).unwrap();
            let part =
                client.send_request("GET", &format!("{PART_PATH_PREFIX}{}", hex::encode(reply.view.keys_part)), &[]);
            assert_eq!(tpir_protocol::relay::hash_part(part.body()), reply.view.keys_part);
            count_log_lines(&fixture, &format!("GET {prefix}"), "200 HIT") > 0
        });
    }
    let query_count = count_log_lines(&fixture, "POST", "");
    assert!(query_count >= 4 && count_log_lines(&fixture, &format!("POST {RELAYED_QUERY_PATH}"), " -") == query_count);
    let absent_part = format!("{PART_PATH_PREFIX}{}", "0".repeat(64));
    assert_eq!([(); 2].map(|()| client.send_request("GET", &absent_part, &[]).status()), [410; 2]);
    wait_until("both requests have reached the relay", || count_log_lines(&fixture, "GET", "410 MISS") == 2);

    // The test's own address is trusted, so it acts as a CDN in front of nginx.
    let post_query = |address| client.send_request("POST", RELAYED_QUERY_PATH, &[("x-forwarded-for", address)]);
    let refusal = (0..200).map(|_| post_query(READER_ADDRESS)).find(|reply| reply.status() != 400);
    assert_readable_refusal(&refusal.unwrap(), "1");
    assert_eq!(post_query("203.0.113.78").status(), 400);
    assert_eq!(sum_metric(&relay, "tpir_client_limit_refusals_total", "max_requests_per_second"), 1.0);
    let metrics = fetch_http(get_metrics_address(&relay), "/metrics").unwrap().into_body();
    let logs = fixture.list_processes().into_iter().map(|process| fs::read_to_string(process.get_log_file()).unwrap());
    assert!(logs.chain([metrics]).all(|text| !text.contains(READER_ADDRESS)));
}

#[test]
fn a_client_sends_nothing_until_the_retry_after_of_nginx() {
    let fixture = Fixture::with_synthetic_cluster("--relays 1");
    fixture.wait_for_relays(7);
    let (_nginx, config) = start_nginx(
        &fixture,
        &[("rate=2000r/s", "rate=1r/m"), ("burst=4000", "burst=1"), ("Retry-After 1", "Retry-After 10")],
    );
    let http_client = RelayClient::new(&config);
    let refusal = (0..200).map(|_| http_client.send_request("GET", VIEW_PATH, &[])).find(|reply| reply.status() != 200);
    assert_readable_refusal(&refusal.unwrap(), "10");

    let (client, runtime) = (Client::new(&config).unwrap(), &http_client.runtime);
    let (started_at, lookup_count) = (SystemTime::now(), 20);
    for _ in 0..lookup_count {
        let refusal = runtime.block_on(client.get("absent")).unwrap_err();
        assert!(matches!(refusal.reason, RefusalReason::Overloaded) && refusal.retry_after.is_some(), "{refusal:?}");
    }
    // One refusal is that of `http_client`.
    let max_refusal_count = 2 + started_at.elapsed().unwrap().as_secs() as usize / 10;
    wait_until("nginx has logged the refusals", || count_log_lines(&fixture, "", "429 -") >= 2);
    assert!(count_log_lines(&fixture, "", "429 -") <= max_refusal_count, "{}", fixture.read_file("nginx-access.log"));
}

#[test]
fn a_relay_serves_an_exported_page() {
    let fixture = Fixture::with_synthetic_cluster("--relays 1");
    fs::create_dir(fixture.get_path("assets")).unwrap();
    for (name, content) in [
        ("index.html", "%OPERATOR_URLS% %TRANSLATIONS% %CONFIG% %TITLE% %SETTINGS% %NOTICE%"),
        ("lookup.0123456789abcdef.wasm", "module"),
        ("lookup.0123456789abcdef.wasm.br", "br"),
        ("lookup.0123456789abcdef.wasm.gz", "gzip"),
    ] {
        fixture.write_file(&format!("assets/{name}"), content);
    }
    let command = "web export --config client.toml --assets assets --output site";
    fixture.run_command(command);
    fixture.write_file("site/node.key", "");
    fixture.assert_usage_error(command, "is not an earlier export");
    fs::remove_file(fixture.get_path("site/node.key")).unwrap();
    // The next export keeps the module that open pages still request.
    let [old_module, new_module] =
        ["0123456789abcdef", "fedcba9876543210"].map(|hash| fixture.get_path(&format!("assets/lookup.{hash}.wasm")));
    fs::rename(old_module, new_module).unwrap();
    fixture.run_command(&format!("{command} --title Second"));
    assert!(fixture.read_file("site/index.html").contains("Second"));
    restart_relay(&fixture, |config| config.relay.page_directory = Some("../site".into()));
    fixture.write_relayed_config();
    fixture.assert_exit_code("get absent --config relayed.toml", 1);

    let client = RelayClient::new(&fixture.load_client_config());
    let compressed_page = client.send_request("GET", "/", &[("accept-encoding", "br, gzip")]);
    let html = std::io::read_to_string(flate2::read::GzDecoder::new(&compressed_page.body()[..])).unwrap();
    assert_eq!(html, fixture.read_file("site/index.html"));
    let page = client.send_request("GET", "/", &[]);
    assert_eq!(page.body(), &fixture.read_file("site/index.html"));
    for (name, expected) in [
        ("content-type", "text/html"),
        ("cache-control", "no-cache"),
        ("content-security-policy", "frame-ancestors 'none'"),
    ] {
        assert_eq!(page.headers()[name], expected);
    }
    let etag = page.headers()["etag"].to_str().unwrap();
    for (method, tag, expected_status) in [("HEAD", "\"other\"", 200), ("HEAD", etag, 304), ("GET", etag, 304)] {
        let earliest = SystemTime::now() - Duration::from_secs(1);
        let reply = client.send_request(method, "/?query", &[("if-none-match", tag)]);
        let date = httpdate::parse_http_date(reply.headers()["date"].to_str().unwrap()).unwrap();
        assert!(reply.status() == expected_status && reply.body().is_empty(), "{reply:?}");
        assert!((earliest..=SystemTime::now()).contains(&date));
        let timing = reply.headers()["server-timing"].to_str().unwrap();
        let keys_hash = &timing.strip_prefix("tpir-parts;desc=\"").unwrap()[..64];
        assert_eq!(client.send_request("GET", &format!("/v1/relay/parts/{keys_hash}"), &[]).status(), 200);
    }
    for (accept_encoding, coding) in
        [("gzip, br", Some("br")), ("br;q=0, gzip;q=0.5", Some("gzip")), ("gzip;q=0", None), ("identity", None)]
    {
        let reply =
            client.send_request("GET", "/lookup.0123456789abcdef.wasm", &[("accept-encoding", accept_encoding)]);
        assert_eq!(reply.body(), coding.unwrap_or("module"));
        assert_eq!(reply.headers().get("content-encoding").map(|value| value.to_str().unwrap()), coding);
        assert_eq!(reply.headers()["cache-control"], "public, max-age=31536000, immutable");
        assert_eq!(reply.headers()["content-type"], "application/wasm");
        // nginx before 1.23 reads only the last `Vary` line.
        assert_eq!(Vec::from_iter(reply.headers().get_all("vary")), ["accept-encoding"]);
    }
    assert_eq!(client.send_request("GET", "/../relay-0/node.key", &[]).status(), 404);
}
