// The loads of the relay module, for one generator's share of the substations. An update is complete when its
// substation has counted it, which the generator learns from one record in every 32 updates.
#include "bench/driver.hpp"
#include "bench/grid_accounts.hpp"
#include "bench/relay/messages.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

using relay::meters_per_substation;
using relay::updates_per_record;

class RelayLoad {
public:
    explicit RelayLoad(Driver& driver)
        : driver_(driver),
          options_(driver.options()),
          substations_(driver.share(substations_of(options_))),
          meters_(meters_of(options_, substations_)),
          popularity_(options_.processes, meters_, options_.load == Load::relay ? options_.skew : 0, options_.seed) {
        for (std::uint32_t meter = meters_.first; meter < meters_.first + meters_.count; ++meter) {
            meter_names_.push_back(name_of("meter", meter, meter / meters_per_substation));
        }
        for (std::uint32_t place = 0; place < substations_.count; ++place) {
            sinks_.push_back({name_of("substation", substations_.first + place, substations_.first + place)});
        }
        const std::uint32_t busiest = popularity_.busiest() - meters_.first;
        if (busiest < meters_.count) driver.name_busiest(sinks_[sink_of(busiest)].name);
    }

    void run() {
        for (std::size_t place = 0; place < sinks_.size() && options_.load != Load::idle; ++place) {
            driver_.client(place).follow(sinks_[place].name, 0,
                                         [this, place](const Record& record) { on_record(sinks_[place], record); });
        }
        driver_.send_each("fill the state", meter_names_.size(), [this](std::size_t meter) {
            driver_.client(meter).send(meter_names_[meter], relay::Pad{options_.state_bytes});
        });
        send_load(driver_.await_start());
        driver_.drain([this] { return awaited_; }, [] { return "Some substations counted too few updates."; });
        driver_.audit(sinks_.size(),
                      [this](std::size_t place, Driver::Audited done) { audit(place, std::move(done)); });
    }

private:
    struct Sink {
        std::string name;
        relay::Tally sent;
        std::uint64_t seen = 0;
    };

    static Range meters_of(const Options& options, Range substations) {
        if (options.load == Load::hot) return {0, options.processes};
        const std::uint32_t first = substations.first * meters_per_substation;
        return {first, std::min(substations.count * meters_per_substation, options.processes - first)};
    }

    [[nodiscard]] std::uint32_t sink_of(std::uint32_t meter) const {
        return options_.load == Load::hot ? 0 : meter / meters_per_substation;
    }

    [[nodiscard]] std::string name_of(std::string_view type, std::uint32_t number, std::uint32_t substation) const {
        return grid::process_name(type, {key_prefix(options_.district, options_.grouped, substation), number});
    }

    void send_load(Instant start) {
        Schedule inputs(start, options_.rate / messages_per_input(options_) * popularity_.share());
        const double window = options_.window * popularity_.share() / updates_per_record;
        driver_.drive([&](Instant limit) {
            if (is_closed_loop(options_)) {
                while (static_cast<double>(awaited_) < window && driver_.has_room()) send_input(limit);
                return limit;
            }
            for (; inputs.next() < limit && driver_.has_room(); inputs.advance()) send_input(inputs.next());
            return inputs.next();
        });
    }

    void send_input(Instant due) {
        const std::uint32_t meter = popularity_.draw(driver_.random());
        const relay::Update update{static_cast<std::uint8_t>(driver_.random()()), driver_.wall_time(due)};
        const auto send = [&](const auto& message) {
            driver_.send(driver_.client(meter), meter_names_[meter], message, due, messages_);
        };
        if (options_.load == Load::fan_out) {
            for (std::uint32_t each = 0; each < meters_.count; ++each) expect(sinks_[sink_of(each)], update);
            return send(relay::Broadcast{update, meters_.count});
        }
        expect(sinks_[sink_of(meter)], update);
        if (options_.load == Load::relay) return send(update);
        send(relay::Wander{update, 3, options_.processes, substations_.first + sink_of(meter)});
    }

    void expect(Sink& sink, const relay::Update& update) {
        sink.sent.add(update);
        if (sink.sent.count % updates_per_record == 0) ++awaited_;
    }

    void on_record(Sink& sink, const Record& record) {
        const auto progress = record.body.as<relay::Progress>();
        sink.seen += updates_per_record;
        if (!progress || progress->count != sink.seen || sink.seen > sink.sent.count) {
            throw WrongAnswer("record {} of {} does not follow from the {} updates sent", record.number, sink.name,
                              sink.sent.count);
        }
        --awaited_;
        driver_.note_record(driver_.instant(progress->due), Role::more);
    }

    void audit(std::size_t place, Driver::Audited done) {
        const Sink& sink = sinks_[place];
        driver_.client(place).send(sink.name, relay::Audit{}, [&sink, done = std::move(done)](const Outcome& outcome) {
            const relay::Tally tally = outcome.reply.as<relay::Tally>().value_or(relay::Tally{});
            if (tally == sink.sent) return done({});
            done(fmt::format("{} was sent {} updates adding up to {}, and counts {} adding up to {}", sink.name,
                             sink.sent.count, sink.sent.sum, tally.count, tally.sum));
        });
    }

    Driver& driver_;
    const Options& options_;
    Range substations_;
    Range meters_;
    Popularity popularity_;
    std::uint64_t messages_ = static_cast<std::uint64_t>(messages_per_input(options_));
    std::vector<std::string> meter_names_;
    std::vector<Sink> sinks_;
    std::uint64_t awaited_ = 0;
};

}  // namespace

void run_relay(Driver& driver) {
    RelayLoad(driver).run();
}

}  // namespace tandem::bench
