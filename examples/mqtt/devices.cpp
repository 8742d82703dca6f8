// A process for each device behind an MQTT broker. MQTT delivers at least once, so each end drops what it has had.
#include <algorithm>
#include <map>
#include <tandem/tandem.hpp>
#include <utility>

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
    std::string bridge;  // If set, the device may be at this bridge's broker, so another broker's word does not count.
};
TANDEM_FIELDS(Keep, number, json, bridge)

// From the bridge: all up to this number have been passed on.
struct Passed {
    std::uint64_t number = 0;
    bool by_device = false;  // The device has said so, and not only a broker.
    std::string bridge;
    bool only = false;  // That one was invalid, which says nothing of those before it.
};
TANDEM_FIELDS(Passed, number, by_device, bridge, only)

// From the bridge, before it passes on something that might overtake what another bridge has left.
struct ExpectEmpty {};
TANDEM_FIELDS(ExpectEmpty)

// What waits for one device or its process. It sends and emits nothing, so it is not pressed when that process is.
template <std::size_t MostUnconfirmed>
struct Queue {
    std::vector<Keep> waiting;  // By number.
    std::uint64_t passed = 0;
    bool device_confirms = false;
    // The latest that have passed on a broker's word. Its subscriber may have been somebody else, such as a logger, so
    // they wait again when the device first confirms.
    std::map<std::uint64_t, std::string> unconfirmed;

    void on(tandem::Context& /*ctx*/, const Keep& keep) { add(keep); }

    void on(tandem::Context& /*ctx*/, const Passed& news) {
        if (news.only) {
            std::erase_if(waiting, [&](const Keep& each) { return each.number == news.number; });
            return;
        }
        if (device_confirms && !news.by_device) return;
        if (!device_confirms && news.by_device) {
            for (auto& [number, json] : std::exchange(unconfirmed, {})) add({number, std::move(json), {}});
            passed = 0;
        }
        device_confirms = news.by_device;
        passed = std::max(passed, news.number);
        std::erase_if(waiting, [&](const Keep& each) {
            const bool has_passed =
                each.number <= news.number && (news.by_device || each.bridge.empty() || each.bridge == news.bridge);
            if (has_passed && !news.by_device) unconfirmed[each.number] = each.json;
            return has_passed;
        });
        while (unconfirmed.size() > MostUnconfirmed) unconfirmed.erase(unconfirmed.begin());
    }

    void on(tandem::Context& ctx, const ExpectEmpty& /*check*/) const {
        if (!waiting.empty()) return ctx.refuse("the queue is not empty");
        if (device_confirms) ctx.refuse("the device confirms");
    }

    void add(const Keep& keep) {
        const auto copies = std::ranges::equal_range(waiting, keep.number, {}, &Keep::number);
        if (std::ranges::count(copies, keep.bridge, &Keep::bridge) == 0) waiting.insert(copies.end(), keep);
    }
};
using Inbox = Queue<0>;
using Outbox = Queue<100>;
TANDEM_FIELDS(Inbox, waiting, passed, device_confirms, unconfirmed)
TANDEM_FIELDS(Outbox, waiting, passed, device_confirms, unconfirmed)

TANDEM_MODULE(types) {
    types.process<Device, Reading, Switch>("device");
    types.process<Inbox, Keep, Passed, ExpectEmpty>("inbox");
    types.process<Outbox, Keep, Passed, ExpectEmpty>("outbox");
}
