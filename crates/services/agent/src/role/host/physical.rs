//! A host's devices on physical networks.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use meshgate_datapath::{DropReason, PhysicalNetwork, Wire};
use meshgate_sys::tun;
use meshgate_wire::admin::{Trace, TraceOutcome, TraceStep};
use mio::Registry;

use crate::net::routes::Kernel;
use crate::net::{Device, DeviceFile, Outbound, Source, physical_filter::PhysicalFilter};

/// Their numbers as a [`Source::Device`] begin here, far above any TAP's.
const FIRST_NUMBER: usize = 1 << 48;
/// How often it tries a device that is down or gone.
const RETRY_TIME: Duration = Duration::from_millis(250);

pub struct PhysicalDevices {
    /// Each network's name and its device's.
    pub names: Arc<[(String, String)]>,
    /// In the same order.
    devices: Vec<(PhysicalNetwork, Option<Arc<Device>>)>,
    /// By the same numbers.
    filters: BTreeMap<usize, PhysicalFilter>,
    /// The first worker's, if there is anything for it to read.
    registry: Option<Registry>,
    /// If there is any device to ask about.
    kernel: Option<Kernel>,
    pub retry_at: Option<Duration>,
}

impl PhysicalDevices {
    /// A device that is down or missing must not keep the host's other VMs from running, so it is tried again.
    pub fn open(names: &[(String, String)], registry: &Registry) -> anyhow::Result<Self> {
        for (at, (network, device)) in names.iter().enumerate() {
            let is_new = names[..at].iter().all(|it| it.0 != *network && it.1 != *device);
            ensure!(is_new, "--physical-network {network}={device} repeats a name or a device");
        }
        let mut all = Self {
            names: names.into(),
            devices: names.iter().map(|it| (PhysicalNetwork::named(&it.0), None)).collect(),
            registry: (!names.is_empty()).then(|| registry.try_clone()).transpose()?,
            filters: BTreeMap::new(),
            kernel: (!names.is_empty()).then(Kernel::open).transpose()?,
            retry_at: None,
        };
        all.attach(Duration::ZERO)
            .context("cannot open a device of --physical-network; that needs CAP_NET_RAW")?;
        for ((network, device), _) in names.iter().zip(&all.devices).filter(|it| it.1.1.is_none()) {
            tracing::warn!(
                network,
                device,
                "a physical network's device is down or does not exist"
            );
        }
        Ok(all)
    }

    fn attach(&mut self, now: Duration) -> io::Result<()> {
        let Some(registry) = &self.registry else { return Ok(()) };
        self.retry_at = Some(now + RETRY_TIME);
        for (at, ((network, name), (_, device))) in
            self.names.iter().zip(&mut self.devices).enumerate()
        {
            if device.is_none()
                && let Some(file) = tun::attach_promiscuous(name)?
            {
                self.filters.insert(at, PhysicalFilter::start(name.clone())?);
                Source::Device(FIRST_NUMBER + at).watch(&file, registry)?;
                *device = Some(Device::of_link(file, false, None).into());
                tracing::info!(network, device = name, "attached a physical network");
            }
        }
        self.retry_at = self.retry_at.filter(|_| self.devices.iter().any(|it| it.1.is_none()));
        Ok(())
    }

    /// How many devices are down, gone or without a carrier.
    pub fn missing(&self) -> usize {
        (0..self.devices.len()).filter(|&at| self.is_missing(at)).count()
    }

    fn is_missing(&self, at: usize) -> bool {
        let link = || self.kernel.as_ref()?.link_named(&self.names[at].1);
        self.devices[at].1.is_none() || link().is_some_and(|it| !it.has_carrier)
    }

    pub fn on_timer(&mut self, now: Duration) {
        if self.retry_at.is_some_and(|at| now >= at)
            && let Err(error) = self.attach(now)
        {
            tracing::warn!(%error, "cannot open a physical network's device");
        }
    }

    pub fn on_failure(&mut self, number: usize, error: &io::Error, now: Duration) {
        if let Some(at) = number.checked_sub(FIRST_NUMBER)
            && self.devices[at].1.take().is_some()
        {
            tracing::warn!(device = self.names[at].1, %error, "lost a physical network's device");
            self.retry_at = Some(now);
        }
    }

    /// The network and the device of this number, unless that is a TAP's.
    #[inline]
    pub fn get(&self, number: usize) -> Option<(PhysicalNetwork, &Arc<Device>)> {
        let (network, device) = self.devices.get(number.checked_sub(FIRST_NUMBER)?)?;
        Some((*network, device.as_ref()?))
    }

    pub fn file(&self, network: PhysicalNetwork) -> Option<&Arc<DeviceFile>> {
        Some(&self.devices.iter().find(|it| it.0 == network)?.1.as_ref()?.file)
    }

    /// Ends a trace that uses this wire in a drop, if its device is missing.
    pub fn check_trace(&self, wire: Wire, trace: &mut Trace) {
        let at = self.devices.iter().position(|it| it.0 == wire.network);
        if at.is_none_or(|at| self.is_missing(at)) {
            let detail =
                "this host's device for the physical network is down, unplugged or gone".to_owned();
            trace.steps.push(TraceStep { stage: "device".into(), detail, object: None });
            let reason = DropReason::NoPhysicalNetwork.name().to_owned();
            trace.outcome = TraceOutcome::Dropped { reason };
        }
    }

    pub fn send(
        &mut self,
        wire: Wire,
        frame: &[u8],
        outbound: &mut Outbound,
    ) -> Result<(), DropReason> {
        let file = self.file(wire.network).ok_or(DropReason::NoPhysicalNetwork)?;
        outbound.write_in_vlan(file, frame, wire.vlan);
        Ok(())
    }
}
