// A process for each device behind an MQTT broker. MQTT delivers at least once, so each end drops what it has had.
#include <algorithm>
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

// From the bridge: a reading or a command that cannot be passed on yet.
struct Keep {
    std::uint64_t number = 0;
    std::string json;
};
TANDEM_FIELDS(Keep, number, json)

// From the bridge: all up to this number have been passed on.
struct Passed {
    std::uint64_t number = 0;
    bool by_device = false;  // The device has said so, and not only a broker.
};
TANDEM_FIELDS(Passed, number, by_device)

// What waits for one device or its process. It sends and emits nothing, so it is not pressed when that process is.
struct Queue {
    std::vector<Keep> waiting;  // By number.
    std::uint64_t passed = 0;
    bool device_confirms = false;

    void on(tandem::Context& /*ctx*/, const Keep& keep) {
        const auto place = std::ranges::lower_bound(waiting, keep.number, {}, &Keep::number);
        if (place == waiting.end() || place->number != keep.number) waiting.insert(place, keep);
    }

    void on(tandem::Context& /*ctx*/, const Passed& news) {
        if (device_confirms && !news.by_device) return;
        device_confirms = news.by_device;
        passed = std::max(passed, news.number);
        waiting.erase(waiting.begin(), std::ranges::upper_bound(waiting, news.number, {}, &Keep::number));
    }
};
TANDEM_FIELDS(Queue, waiting, passed, device_confirms)

TANDEM_MODULE(types) {
    types.process<Device, Reading, Switch>("device");
    types.process<Queue, Keep, Passed>("inbox");
    types.process<Queue, Keep, Passed>("outbox");
}
