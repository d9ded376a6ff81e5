//! The console: a read-only web page about the whole cluster.
//!
//! Every node serves it on its metrics port, to anyone and so without keys. `ledgerline console`
//! and `ledgerline dev` serve it on loopback, with keys, to whoever has the link that they print.
//! So keys never cross a network unencrypted, and nodes need no passwords.
//!
//! The page is plain files under `page/`, built into the binary. It polls `/state`, which `sampler`
//! fills by asking the nodes, like any client. It needs no quorum, only some node that answers.

mod sampler;
mod state;

use std::{net::Ipv4Addr, sync::Arc};

use anyhow::{Context, Result};
use clap::Args;
use hyper::{StatusCode, header::AUTHORIZATION};
use ledgerline_client::{Database, admin::AdminError};
use ledgerline_protocol::{ClusterFile, messages::control::Identify};
use ledgerline_rpc::RpcError;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use self::{
    sampler::Sampler,
    state::{Keys, Rendered},
};
use super::{Cluster, ClusterArgs};
use crate::{
    http::{self, Request, Response},
    terminal::say,
};

const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html", include_str!("page/index.html")),
    ("/console.css", "text/css", include_str!("page/console.css")),
    ("/console.js", "text/javascript", include_str!("page/console.js")),
    ("/format.js", "text/javascript", include_str!("page/format.js")),
    ("/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/panels.js", "text/javascript", include_str!("page/panels.js")),
    ("/plots.js", "text/javascript", include_str!("page/plots.js")),
    ("/uplot.css", "text/css", include_str!("page/uplot/uPlot.min.css")),
    ("/uplot.js", "text/javascript", include_str!("page/uplot/uPlot.iife.min.js")),
];

#[derive(Args)]
pub struct ServeConsole {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The port to serve on, at 127.0.0.1 [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

impl ServeConsole {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        check_operator(&cluster).await?;
        let link = serve_to_operator(cluster.database, cluster.file, self.port).await?;
        say!("The console is at {link}\nThat link shows keys. Ctrl-C stops it.")?;
        std::future::pending().await
    }
}

/// Fails unless some node takes our certificate for an operator's.
async fn check_operator(cluster: &Cluster) -> Result<()> {
    let status = cluster.status().await?;
    let mut up = status.nodes.iter().filter(|node| node.down_for.is_none());
    let address = up.next().context("no node is up")?.info.process.address.clone();
    match cluster.database.rpc().call(&address, &Identify).await {
        Err(reason @ RpcError::Refused(_)) => {
            Err(AdminError::Unreachable { address, reason }.into())
        }
        _ => Ok(()),
    }
}

/// Serves on loopback for as long as the runtime lives. Returns the link that shows keys.
pub async fn serve_to_operator(database: Database, file: ClusterFile, port: u16) -> Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
    // Other users of this machine, and pages in its browser, can reach loopback too.
    let token = format!("{:032x}", rand::random::<u128>());
    let link = format!("http://{}/#{token}", listener.local_addr()?);
    let console = Arc::new(Console { token: Some(token), ..Console::public(database, file, true) });
    tokio::spawn(http::serve(listener, move |request| {
        let console = console.clone();
        async move { console.answer(&request).await }
    }));
    Ok(link)
}

pub struct Console {
    sampler: Sampler,
    /// The last sample, for each kind of [`Keys`].
    rendered: Mutex<[Option<Rendered>; 2]>,
    /// The secret that a viewer must present to see keys.
    token: Option<String>,
}

impl Console {
    /// A console that shows no keys. It asks the cluster nothing until somebody looks.
    pub fn public(database: Database, file: ClusterFile, names_clients: bool) -> Self {
        Self {
            sampler: Sampler::start(database, file, names_clients),
            rendered: Mutex::default(),
            token: None,
        }
    }

    pub async fn answer(&self, request: &Request) -> Response {
        if request.uri().path() == "/state" {
            // The page already has the points up to this time.
            let after = request.uri().query().and_then(|query| query.strip_prefix("after="));
            let after = after.and_then(|time| time.parse().ok()).unwrap_or(0.0);
            let keys = if self.is_operator(request) { Keys::Shown } else { Keys::Hidden };
            let state = self.sampler.look(|samples| {
                let rendered = &mut self.rendered.lock()[keys as usize];
                rendered.take_if(|rendered| !rendered.is_of(samples));
                rendered.get_or_insert_with(|| Rendered::new(samples, keys)).after(after)
            });
            let (head, points) = state.await;
            return http::respond_in_parts(StatusCode::OK, "application/json", head, points);
        }
        match FILES.iter().find(|(path, ..)| *path == request.uri().path()) {
            Some((_, media_type, text)) => http::respond(StatusCode::OK, media_type, *text),
            None => http::text(StatusCode::NOT_FOUND, "not found: the console is at /"),
        }
    }

    fn is_operator(&self, request: &Request) -> bool {
        let header = request.headers().get(AUTHORIZATION);
        let given = header.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
        given.zip(self.token.as_ref()).is_some_and(|(given, token)| {
            subtle::ConstantTimeEq::ct_eq(given, token.as_bytes()).into()
        })
    }
}
