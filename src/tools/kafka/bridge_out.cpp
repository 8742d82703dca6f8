// Writes a consumer's records to a topic, and acknowledges each only once Kafka has it and all before it.
#include <fmt/format.h>

#include <array>
#include <future>

#include "client/rest/output_reader.hpp"
#include "module/schema/json_reader.hpp"
#include "tools/kafka/bridges.hpp"
#include "tools/kafka/other_writers.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration acknowledgement_interval = 100ms;  // Each costs a commit on every shard.
constexpr Duration time_to_settle = 10s;
constexpr std::uint64_t records_between_polls = 1024;

// Empty for a record that the cluster cannot write as JSON.
std::string type_in(std::string_view json) {
    return json == "null" ? "" : std::string(schema::JsonReader(json, 1).string());
}

class ConsumerWriter {
public:
    ConsumerWriter(const OutOptions& options, OtherWriters& others)
        : options_(options),
          others_(others),
          path_("/v1/consumers/" + rest::percent_encode(options.consumer)),
          query_(options.part.empty() ? "" : "part=" + rest::percent_encode(options.part) + "&") {}

    // Throws KafkaError once it has acknowledged what Kafka has.
    void run() {
        PatientClient(options_.cluster, 0, is_interrupted).ask({.target = path_});
        rest::OutputReader reader(starting_at(options_.cluster, std::strtoul(options_.part.c_str(), nullptr, 10)),
                                  {.target = fmt::format("{}/output?{}", path_, query_), .keeps_to_history = true});
        log("Writing the records of {} to {}.", options_.consumer, options_.topic);
        for (std::string trouble; !must_end();) {
            const std::optional<rest::Event> event = reader.next(10ms);
            if (event) take(*event);
            if (event && writer_.written() % records_between_polls != 0 && steady_now() < next_mark_) continue;
            tend(0);
            if (std::exchange(trouble, reader.trouble()).empty() && !trouble.empty())
                log("Waiting for the cluster: {}", trouble);
        }
        // So that a bridge which is stopped in good order writes nothing twice.
        for (const Instant limit = steady_now() + time_to_settle; steady_now() < limit && !is_settled();) {
            next_mark_ = {};
            tend(10);
        }
        if (const std::optional<KafkaError>& failure = writer_.failure()) throw KafkaError(*failure);
    }

private:
    struct Mark {
        std::uint64_t written = 0;
        std::string id;
    };

    void take(const rest::Event& event) {
        if (event.name == "reset") return log("The cluster has been restored or recovered. Numbers may come again.");
        if (!event.name.empty()) {
            others_.expect_one();
            return log("Another reader of {} has acknowledged some records.", options_.consumer);
        }
        OtherWriters::Verdict verdict{};
        while ((verdict = others_.judge(event.whole_id, event.data)) == OtherWriters::Verdict::ask_again) {
            if (must_end()) return;
            tend(10);
        }
        if (verdict == OtherWriters::Verdict::unwritten && !write(event)) return;
        latest_id_ = event.whole_id;
        is_marked_ = false;
    }

    // False if it must end first.
    bool write(const rest::Event& event) {
        std::string_view body;
        std::array<Header, 5> headers{{{number_header},
                                       {"tandem-plain-id"},
                                       {"tandem-type"},
                                       {id_header, event.whole_id},
                                       {source_header, source_}}};
        schema::JsonReader json(event.data, event.data.size());
        json.object([&](std::string_view key) {
            if (key == "process") return static_cast<void>(process_ = json.string());
            if (key == "type") return static_cast<void>(headers[2].value = type_ = type_in(json.skip()));
            if (key == "detail")
                return log("Record {} of {} goes without its body: {}", headers[0].value, process_, json.string());
            if (key == "number") return static_cast<void>(headers[0].value = headers[1].value = json.number());
            if (key == "plain_id") return static_cast<void>(headers[1].value = json.number());
            const bool is_body = key == "body";
            const std::string_view value = json.skip();
            if (is_body) body = value;
        });
        while (!writer_.write(process_, body, headers)) {
            if (must_end()) return false;
            tend(10);
        }
        return true;
    }

    [[nodiscard]] bool must_end() const { return is_interrupted() || writer_.failure(); }

    [[nodiscard]] bool is_settled() const {
        const bool has_confirmed_mark = !marks_.empty() && marks_.front().written <= writer_.confirmed();
        return is_marked_ && writer_.is_idle() && !has_confirmed_mark && !acknowledging_.valid();
    }

    void tend(int wait_ms) {
        writer_.poll(wait_ms);
        if (steady_now() >= next_mark_ && !std::exchange(is_marked_, true)) {
            marks_.push_back({writer_.written(), latest_id_});
            next_mark_ = steady_now() + acknowledgement_interval;
        }
        if (acknowledging_.valid() && acknowledging_.wait_for(0s) == std::future_status::ready) acknowledging_.get();
        if (acknowledging_.valid()) return;
        std::string id;
        for (; !marks_.empty() && marks_.front().written <= writer_.confirmed(); marks_.pop_front())
            id = std::move(marks_.front().id);
        if (id.empty()) return;
        acknowledging_ = std::async(std::launch::async, [this, id] {
            client_.ask({"POST", fmt::format("{}/ack?{}", path_, query_), fmt::format(R"({{"id":"{}"}})", id)});
        });
    }

    const OutOptions& options_;
    OtherWriters& others_;
    std::string path_;
    std::string query_;
    std::string source_ = source_of(options_);
    Writer writer_{options_.settings, options_.topic};
    PatientClient client_{options_.cluster, 0, after_grace(time_to_settle, is_interrupted)};
    std::string process_;
    std::string type_;
    std::string latest_id_;
    bool is_marked_ = true;
    Instant next_mark_;
    std::deque<Mark> marks_;  // Ids to acknowledge, each once Kafka has so many records.
    std::future<void> acknowledging_;
};

}  // namespace

void bridge_out(const OutOptions& options) {
    if (const auto given = options.settings.find("partitioner");
        given != options.settings.end() && given->second == "random")
        throw std::runtime_error(
            "the setting partitioner cannot be random, or a process's records would lose their order");
    OtherWriters others(options);
    start_again_after_passing_errors([&] {
        others.start_again();
        ConsumerWriter(options, others).run();
    });
}

}  // namespace tandem::kafka
