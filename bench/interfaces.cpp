#include "bench/interfaces.hpp"

#include <boost/json.hpp>

#include "bench/figure_format.hpp"
#include "bench/relay/messages.hpp"
#include "bench/stage.hpp"
#include "bench/wrong_answer.hpp"
#include "client/rest/output_reader.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;

constexpr std::size_t meters_per_caller = 16;
constexpr std::size_t bytes_in_flight = std::size_t{1} << 20U;  // For each caller that batches or pipelines.

// One thread's part of a trial. It has meters of its own, and a connection to a box of its own if there are enough.
class Caller {
public:
    Caller(const Options& options, const ClusterFile& cluster, std::string name, std::size_t place, std::size_t bytes)
        : options_(options),
          cluster_(cluster),
          name_(std::move(name)),
          box_(place % cluster.endpoints.size()),
          parcel_{std::string(bytes, 'x')},
          json_(json::serialize(json::object{{"text", parcel_.text}})),
          depth_(std::clamp<std::size_t>(bytes_in_flight / bytes, 1, 4000)),
          client_({cluster.endpoints, cluster.token, cluster.ca}, {.window = depth_, .first_endpoint = box_}) {
        for (std::size_t meter = 0; meter < meters_per_caller; ++meter) {
            meters_.push_back(fmt::format("meter/{}-{}", name_, meter));
        }
    }

    void http_singly(Instant stop) {
        rest::Connection connection(cluster_, cluster_.endpoints[box_], options_.patience);
        while (steady_now() < stop) {
            const auto [meter, seq] = next();
            post(connection, {"POST",
                              rest::process_path(meter) + "/inputs/Parcel",
                              json_,
                              {{"Tandem-Producer", name_}, {"Tandem-Seq", std::to_string(seq)}}});
        }
    }

    void http_in_batches(Instant stop) {
        rest::Connection connection(cluster_, cluster_.endpoints[box_], options_.patience);
        while (steady_now() < stop) {
            rest::Request request{"POST", "/v1/inputs", {}, {{"Content-Type", "application/x-ndjson"}}};
            for (std::size_t line = 0; line < depth_; ++line) {
                const auto [meter, seq] = next();
                request.body += fmt::format(R"({{"to":"{}","type":"Parcel","producer":"{}","seq":{},"body":{}}})"
                                            "\n",
                                            meter, name_, seq, json_);
            }
            post(connection, request);
        }
    }

    void client_singly(Instant stop) {
        for (Instant now = steady_now(); now < stop; now = steady_now()) {
            client_.call(next().first, parcel_);
            waits_.add(steady_now() - now);
        }
    }

    void client_pipelined(Instant stop) {
        for (Instant now = steady_now(); now < stop; now = steady_now()) {
            client_.send(next().first, parcel_, [this, now](const Outcome&) { waits_.add(steady_now() - now); });
        }
        client_.flush();
    }

    void event_stream(Instant stop) {
        rest::OutputReader reader(cluster_, meters_[0], 0);
        echo(stop, [&] {
            for (std::uint64_t number = reader.position().value_or(0); number < sent_;) {
                const auto event = reader.next(options_.patience);
                if (!event || event->id != ++number)
                    throw WrongAnswer("record {} of {} is missing", number, meters_[0]);
            }
        });
    }

    void client_reader(Instant stop) {
        std::uint64_t seen = 0;
        const ReaderId reader = client_.follow(meters_[0], 0, [&](const Record& record) {
            if (record.number != ++seen) throw WrongAnswer("record {} of {} is missing", seen, meters_[0]);
        });
        echo(stop, [&] {
            for (const Instant deadline = steady_now() + options_.patience; seen < sent_; client_.poll(options_.tick)) {
                if (steady_now() > deadline) throw WrongAnswer("record {} of {} is missing", seen + 1, meters_[0]);
            }
        });
        client_.unfollow(reader);
    }

    void audit() {
        std::uint64_t bytes = 0;
        for (const std::string& meter : meters_) bytes += client_.ask<relay::Tally>(meter, relay::Audit{}).sum;
        if (bytes != sent_ * parcel_.text.size())
            throw WrongAnswer("{} sent {} inputs, but {} bytes arrived", name_, sent_, bytes);
    }

    [[nodiscard]] std::uint64_t sent() const { return sent_; }
    [[nodiscard]] const Histogram& waits() const { return waits_; }

private:
    std::pair<const std::string&, std::uint64_t> next() {
        const std::uint64_t place = sent_++;
        return {meters_[place % meters_per_caller], place / meters_per_caller + 1};
    }

    void post(rest::Connection& connection, const rest::Request& request) {
        const auto is_final = [](const rest::Response& response) {
            return !response.asks_to_retry() && response.body.find(R"("unknown")") == std::string::npos &&
                   response.body.find(R"("gap")") == std::string::npos;
        };
        const Instant began = steady_now();
        while (!is_final(connection.call(request, options_.patience))) {
            if (steady_now() > began + options_.patience) throw std::runtime_error("an input was never taken");
        }
        waits_.add(steady_now() - began);
    }

    // Has one meter emit a burst of parcels, and reads them all before the next burst.
    void echo(Instant stop, const std::function<void()>& read_all) {
        parcel_.emit = true;
        for (Instant now = steady_now(); now < stop; now = steady_now()) {
            for (std::size_t count = 0; count < depth_; ++count, ++sent_) client_.send(meters_[0], parcel_);
            client_.flush();
            read_all();
            waits_.add(steady_now() - now);
        }
    }

    const Options& options_;
    const ClusterFile& cluster_;
    std::string name_;
    std::size_t box_;
    relay::Parcel parcel_;
    std::string json_;
    std::size_t depth_;
    Client client_;
    std::vector<std::string> meters_;
    std::uint64_t sent_ = 0;
    Histogram waits_;
};

struct Interface {
    const char* name;
    void (Caller::*use)(Instant stop);
    std::size_t callers;
};

constexpr std::array<Interface, 7> interfaces{{
    {"http-single", &Caller::http_singly, 1},
    {"http-single", &Caller::http_singly, 64},
    {"http-batch", &Caller::http_in_batches, 4},
    {"client-call", &Caller::client_singly, 1},
    {"client-send", &Caller::client_pipelined, 4},
    {"event-stream", &Caller::event_stream, 4},
    {"client-follow", &Caller::client_reader, 4},
}};
constexpr std::array<std::size_t, 2> payloads{32, 16U << 10U};

void run_together(std::deque<Caller>& callers, const std::function<void(Caller&)>& task) {
    std::vector<std::future<void>> running;
    running.reserve(callers.size());
    for (Caller& caller : callers) running.push_back(std::async(std::launch::async, task, std::ref(caller)));
    for (auto& each : running) each.get();
}

json::object time_trial(const Options& options, const ClusterFile& cluster, const Interface& interface,
                        std::size_t bytes) {
    std::deque<Caller> callers;
    for (std::size_t place = 0; place < interface.callers; ++place) {
        const std::string name =
            fmt::format("{}{}-{}-{}-{}", options.district, interface.name, interface.callers, bytes, place);
        callers.emplace_back(options, cluster, name, place, bytes);
    }
    const Instant began = steady_now();
    const Instant stop = began + options.length / static_cast<std::int64_t>(interfaces.size() * payloads.size());
    run_together(callers, [&](Caller& caller) { (caller.*interface.use)(stop); });
    const double seconds = in_seconds(steady_now() - began);
    run_together(callers, &Caller::audit);

    double per_second = 0;
    Histogram waits;
    for (const Caller& caller : callers) {
        per_second += static_cast<double>(caller.sent()) / seconds;
        waits.merge(caller.waits());
    }
    return {{"name", interface.name},
            {"callers", interface.callers},
            {"payload_bytes", bytes},
            {"per_second", std::llround(per_second)},
            {"mb_per_second", rounded(per_second * static_cast<double>(bytes) / 1e6)},
            {"p50_ms", rounded(in_milliseconds(waits.quantile(0.5)))},
            {"p99_ms", rounded(in_milliseconds(waits.quantile(0.99)))}};
}

}  // namespace

json::array time_interfaces(const Options& options, const ClusterFile& cluster) {
    json::array trials;
    for (const std::size_t bytes : payloads) {
        for (const Interface& interface : interfaces) {
            if (is_interrupted()) throw std::runtime_error("interrupted");
            trials.push_back(time_trial(options, cluster, interface, bytes));
        }
    }
    return trials;
}

}  // namespace tandem::bench
