// A process for each device behind an MQTT broker. MQTT delivers at least once, so each end drops what it has had.
#include <tandem/tandem.hpp>

// From the device, which numbers its readings in rising order for life.
struct Reading {
    std::uint64_t serial = 0;
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, serial, watt_hours)

// From an operator, and on to the device.
struct Switch {
    bool on = false;
};
TANDEM_FIELDS(Switch, on)

struct Device {
    std::uint64_t serial = 0;
    std::uint64_t readings = 0;
    std::int64_t total = 0;

    void on(tandem::Context& ctx, const Reading& reading) {
        if (reading.serial <= serial) return;
        serial = reading.serial;
        ++readings;
        total += reading.watt_hours;
        ctx.emit(reading);
    }

    static void on(tandem::Context& ctx, const Switch& command) { ctx.emit(command); }
};
TANDEM_FIELDS(Device, serial, readings, total)

TANDEM_MODULE(types) {
    types.process<Device, Reading, Switch>("device");
}
