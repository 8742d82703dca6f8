#include "bench/consumers.hpp"

#include <boost/json.hpp>
#include <charconv>

#include "bench/figure_format.hpp"
#include "bench/relay/messages.hpp"
#include "bench/stage.hpp"
#include "bench/wrong_answer.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration acknowledgement_interval = 100ms;

Time time_now() {
    return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

// Zero if there is none. `text` is left behind it.
std::uint64_t number_after(std::string_view mark, std::string_view& text) {
    const std::size_t at = text.find(mark);
    if (at == std::string_view::npos) return 0;
    std::uint64_t number = 0;
    text = {std::from_chars(text.begin() + at + mark.size(), text.end(), number).ptr, text.end()};
    return number;
}

class Trial {
public:
    Trial(const Options& options, const ClusterFile& cluster, std::string_view interface)
        : options_(options),
          cluster_(cluster),
          interface_(interface),
          name_(options.district + interface_),
          path_("/v1/consumers/" + name_),
          prefix_(fmt::format("meter/{}-", name_)),
          period_(std::max<std::int64_t>(1, std::llround(1e6 * options.processes / options.rate))),
          rounds_(static_cast<std::uint32_t>(std::max<std::int64_t>(1, options.length / period_))),
          numbers_(options.processes),
          client_({cluster.endpoints, cluster.token, cluster.ca}),
          rest_(cluster) {}

    json::object run(void (Trial::*read)()) {
        rest_.ask({"PUT", path_, json::serialize(json::object{{"prefix", prefix_}})});
        start_meters();
        (this->*read)();
        const double seconds = in_seconds(time_now() - start_);
        client_.ack(name_, last_id_);
        client_.flush();
        const json::value left = rest_.get(path_).at("records");
        if (left != 0) throw WrongAnswer("the consumer keeps {} more records than were emitted", show(left));
        rest_.ask({"DELETE", path_});
        return {{"name", interface_},
                {"processes", options_.processes},
                {"records", seen_},
                {"offered_per_second", std::llround(options_.rate)},
                {"per_second", std::llround(static_cast<double>(seen_) / seconds)},
                {"p50_ms", quantile(waits_, 0.5)},
                {"p99_ms", quantile(waits_, 0.99)}};
    }

    // A program's own parser would see to whole JSON. This one looks only for what it checks.
    void read_over_http() {
        rest::Connection connection(cluster_, cluster_.endpoints.front(), options_.patience);
        if (const auto head = connection.open({.target = path_ + "/output"}, options_.patience); !head.ok()) {
            throw std::runtime_error(head.problem());
        }
        std::string unread;
        read_all([&] {
            if (!connection.read_some(unread, options_.patience)) throw std::runtime_error("the box ended the stream");
            now_ = time_now();
            std::string_view text = unread;
            for (std::size_t end = 0; (end = text.find("\n\n")) != std::string_view::npos;
                 text.remove_prefix(end + 2)) {
                std::string_view event = text.substr(0, end);
                if (!event.starts_with("id: ") || event.find("\ndata: ") == std::string_view::npos) continue;
                const std::string_view id = event.substr(4, event.find('\n') - 4);
                const std::uint64_t meter = number_after(prefix_, event);
                take(meter, number_after(R"("number":)", event), id);
            }
            unread.erase(0, unread.size() - text.size());
            client_.poll();
        });
    }

    void read_with_client() {
        const ReaderId reader = client_.consume(name_, {}, [this](const ConsumedRecord& record) {
            if (!record.body.as<relay::Progress>()) throw WrongAnswer("a record of {} is unreadable", record.process);
            if (seen_ % 64 == 0) now_ = time_now();
            std::string_view process = record.process;
            take(number_after(prefix_, process), record.number, record.id);
        });
        read_all([&] {
            client_.poll(options_.tick);
            now_ = time_now();
        });
        client_.unfollow(reader);
    }

private:
    [[nodiscard]] Time due(std::uint64_t meter, std::uint64_t number) const {
        return start_ + period_ * static_cast<std::int64_t>((number - 1) * numbers_.size() + meter) /
                            static_cast<std::int64_t>(numbers_.size());
    }

    // They all begin together, and late enough that each has been told by then.
    void start_meters() {
        const Instant began = steady_now();
        for (std::size_t meter = 0; meter < numbers_.size(); ++meter) client_.send(name_of(meter), relay::Pad{});
        client_.flush();
        start_ = time_now() + std::chrono::duration_cast<Duration>(steady_now() - began) + options_.warm_up;
        for (std::size_t meter = 0; meter < numbers_.size(); ++meter)
            client_.send(name_of(meter), relay::Chatter{due(meter, 1), period_.count(), rounds_});
        client_.flush();
    }

    [[nodiscard]] std::string name_of(std::size_t meter) const { return prefix_ + std::to_string(meter); }

    void read_all(const std::function<void()>& read_some) {
        Time progressed = start_;
        for (Time acknowledged = start_; seen_ < std::uint64_t{rounds_} * numbers_.size();) {
            if (is_interrupted()) throw std::runtime_error("interrupted");
            const std::uint64_t before = seen_;
            read_some();
            if (seen_ != before) progressed = now_;
            if (now_ - progressed > options_.patience) throw WrongAnswer("records stopped coming after {}", seen_);
            if (seen_ == 0 || now_ - acknowledged < acknowledgement_interval) continue;
            acknowledged = now_;
            client_.ack(name_, last_id_);
        }
    }

    void take(std::uint64_t meter, std::uint64_t number, std::string_view id) {
        if (meter >= numbers_.size() || number != ++numbers_[meter]) {
            throw WrongAnswer("record {} of {} came out of turn", number, name_of(meter));
        }
        ++seen_;
        last_id_ = id;
        waits_.add(std::max(now_ - due(meter, number), Duration{}));
    }

    const Options& options_;
    const ClusterFile& cluster_;
    std::string interface_;
    std::string name_;
    std::string path_;
    std::string prefix_;
    Duration period_;  // Between a meter's records.
    std::uint32_t rounds_;
    std::vector<std::uint32_t> numbers_;  // Of each meter's latest record.
    Client client_;
    rest::Client rest_;
    Time start_;
    Time now_;
    std::uint64_t seen_ = 0;
    std::string last_id_;
    Histogram waits_;  // From when a record was due.
};

}  // namespace

json::array time_consumers(const Options& options, const ClusterFile& cluster) {
    json::array trials;
    trials.push_back(Trial(options, cluster, "http").run(&Trial::read_over_http));
    trials.push_back(Trial(options, cluster, "client").run(&Trial::read_with_client));
    return trials;
}

}  // namespace tandem::bench
