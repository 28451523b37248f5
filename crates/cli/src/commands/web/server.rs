//! Serves the page on loopback.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use axum::response::{Html, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Router, middleware};
use tokio::net::TcpListener;
use tower_http::services::ServeDir;
use tpir_relay::PAGE_HEADERS;

/// Calls `create_html` for each request of the page itself.
pub async fn serve_page(
    asset_directory: PathBuf,
    create_html: impl Fn() -> Result<String> + Clone + Send + Sync + 'static,
    address: SocketAddr,
) -> Result<()> {
    ensure!(
        address.ip().is_loopback(),
        "--listen {address} is not a loopback address, and a page sent without TLS can be altered to reveal keys; \
         serve the output of `tpir web export` over HTTPS instead"
    );
    let index_route = get(async move || {
        create_html().map(Html).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
    });
    let router = Router::new()
        .route("/", index_route.clone())
        .route("/index.html", index_route)
        .fallback_service(ServeDir::new(asset_directory).precompressed_br().precompressed_gzip())
        .layer(middleware::map_response(async |response: Response| (PAGE_HEADERS, response)));
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    println!("Serving the page at http://{}/", listener.local_addr()?);
    Ok(axum::serve(listener.tap_io(|stream| _ = stream.set_nodelay(true)), router).await?)
}
