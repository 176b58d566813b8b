//! A relay forgets a host's devices with the stream.

use meshgate_sync::follow::DeviceReport;

#[test]
fn each_stream_gets_the_list_of_devices_once() {
    let mut report = DeviceReport::default();
    report.set(Vec::new().into());
    for _ in 0..2 {
        assert!(report.poll().is_some() && report.poll().is_none());
        report.on_new_stream();
    }
}
