// A substation emits each sample that it gets, with a running total. With HAS_NOTES that record has one more field.
#include <tandem/tandem.hpp>

enum class Quality : std::uint8_t { good, estimated };

struct Sample {
    std::int64_t watt_hours = 0;
    Quality quality = Quality::good;
    std::optional<std::string> operator_name;
    double price = 0;
    std::chrono::sys_time<std::chrono::milliseconds> at;
    std::chrono::year_month_day day{};
    std::vector<std::int32_t> amps;
    std::map<std::string, std::string> tags;
};
TANDEM_FIELDS(Sample, watt_hours, quality, operator_name, price, at, day, amps, tags)

struct Ping {
    std::chrono::sys_time<std::chrono::milliseconds> at;
    std::chrono::sys_seconds second;
};
TANDEM_FIELDS(Ping, at, second)

struct Retire {};
TANDEM_FIELDS(Retire)

struct Bounds {
    std::pair<std::int32_t, std::int32_t> low;
    std::pair<std::int32_t, std::int32_t> high;
};
TANDEM_FIELDS(Bounds, low, high)

struct Tally {
    std::int64_t total = 0;
    Sample last;
    std::variant<std::monostate, std::pair<std::int32_t, bool>> alarm;
#ifdef HAS_NOTES
    std::string note = "noted";
};
TANDEM_FIELDS(Tally, total, last, alarm, note)
#else
};
TANDEM_FIELDS(Tally, total, last, alarm)
#endif

struct Substation {
    std::int64_t total = 0;
    std::int64_t pinged_ms = 0;
    bool is_retired = false;

    void on(tandem::Context& ctx, const Sample& sample) {
        total += sample.watt_hours;
        ctx.emit(Tally{total, sample, std::pair(7, true)});
    }
    void on(tandem::Context& /*ctx*/, const Ping& ping) { pinged_ms = ping.at.time_since_epoch().count(); }
    void on(tandem::Context& ctx, const Bounds& bounds) {
        ++total;
        ctx.emit(bounds);
    }
    void on(tandem::Context& /*ctx*/, const Retire& /*retire*/) { is_retired = true; }
};
TANDEM_FIELDS(Substation, total, pinged_ms, is_retired)

TANDEM_MODULE(types) {
    types.process<Substation, Sample, Ping, Bounds, Retire>("substation");
}
