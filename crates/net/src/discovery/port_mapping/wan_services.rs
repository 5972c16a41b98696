//! Reads a UPnP router's description for all its WAN services. The library finds only the first.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::Tokio;
use tokio::time::timeout;
use url::Url;
use xml::reader::{ParserConfig, XmlEvent};

use super::Failure;

/// A description has a few kilobytes, and comes over the local network.
const MAX_DESCRIPTION_BYTES: usize = 256 << 10;
const TIMEOUT: Duration = Duration::from_secs(10);

/// More than any router has lines. Each may take a timeout to try.
const MAX_SERVICES: usize = 16;

/// The types of service that can map a port, without their versions.
const TYPES: [&str; 2] = [
    "urn:schemas-upnp-org:service:WANIPConnection:",
    "urn:schemas-upnp-org:service:WANPPPConnection:",
];

/// The router's services apart from the `first`. All types take the same arguments for a mapping.
pub(super) async fn others(first: &Gateway<Tokio>) -> Result<Vec<Gateway<Tokio>>, Failure> {
    let location = Url::parse(&format!("http://{}{}", first.addr, first.root_url))?;
    let tried = location.join(&first.control_url)?;
    let description = timeout(TIMEOUT, fetch(&location)).await??;
    let others = (parse(&description, &location).into_iter())
        .filter(|(kind, url)| (kind, url) != (&first.service_type, &tried))
        .map(|(service_type, url)| Gateway {
            service_type,
            control_url: url.into(),
            ..first.clone()
        });
    Ok(others.take(MAX_SERVICES).collect())
}

async fn fetch(location: &Url) -> Result<Bytes, Failure> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let response = client.get(location.as_str().parse()?).await?;
    Ok(Limited::new(response.into_body(), MAX_DESCRIPTION_BYTES).collect().await?.to_bytes())
}

/// The type and the control URL of each WAN service. One on another host than the description's `location` is left out.
fn parse(description: &[u8], location: &Url) -> Vec<(String, Url)> {
    let mut services = Vec::new();
    let mut base = location.clone();
    let [mut text, mut kind, mut control] = <[String; 3]>::default();
    let events = ParserConfig::new().trim_whitespace(true).create_reader(description);
    for event in events.into_iter().map_while(Result::ok) {
        match event {
            XmlEvent::StartElement { .. } => text.clear(),
            XmlEvent::Characters(found) => text = found,
            XmlEvent::EndElement { name } => match name.local_name.as_str() {
                "URLBase" => base = location.join(&text).unwrap_or(base),
                "serviceType" => kind = std::mem::take(&mut text),
                "controlURL" => control = std::mem::take(&mut text),
                "service" => {
                    services.push((std::mem::take(&mut kind), std::mem::take(&mut control)))
                }
                _ => {}
            },
            _ => {}
        }
    }
    (services.into_iter())
        .filter(|(kind, _)| TYPES.iter().any(|it| kind.starts_with(it)))
        .filter_map(|(kind, control)| Some((kind, base.join(&control).ok()?)))
        .filter(|(_, url)| url.host() == location.host())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wan_services_on_the_router_itself_are_taken() {
        let services = [
            ("urn:schemas-upnp-org:service:Layer3Forwarding:", "/routes"),
            (TYPES[0], "http://192.0.2.2/elsewhere"),
            (TYPES[0], "//192.0.2.2/elsewhere"),
            (TYPES[1], " ppp "),
        ];
        let services = services.map(|(kind, url)| {
            format!("<service><controlURL>{url}</controlURL><serviceType>{kind}1</serviceType></service>")
        });
        let cut_short =
            format!("<root><URLBase>http://192.0.2.1:7/upnp/</URLBase>{}<serv", services.concat());
        let found = parse(cut_short.as_bytes(), &"http://192.0.2.1/device".parse().unwrap());
        assert_eq!(
            Vec::from_iter(found.iter().map(|(_, url)| url.as_str())),
            ["http://192.0.2.1:7/upnp/ppp"]
        );
    }
}
