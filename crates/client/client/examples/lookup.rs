//! Fetches one record: `cargo run -p tpir-client --example lookup -- DIR/client.toml KEY`.

use tpir_client::Client;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, config_path, key] = &arguments[..] else { return Err("usage: lookup CONFIG_FILE KEY".into()) };

    let client = Client::from_config_file(config_path)?;
    let outcome = client.get(key).await?;
    match outcome.record() {
        Some(record) => println!("version {}: {}", outcome.version(), String::from_utf8_lossy(&record.value)),
        None => println!("version {}: not found", outcome.version()),
    }
    client.wait_until_idle().await;
    Ok(())
}
