use meshgate_model::{Binding, Generation, HostId, HostRef};

/// A binding to the host with that id.
pub fn on(host: u64, generation: u64) -> Binding {
    Binding {
        host: HostRef { id: HostId(host), tunnel: ([1; 4], 1).into() },
        generation: Generation(generation),
    }
}
