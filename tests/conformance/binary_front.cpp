// A script's requests and answers, as they are in the binary protocol.
#include <fmt/core.h>

#include <boost/asio/read.hpp>

#include "conformance/messages.hpp"
#include "conformance/scripted_box.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/notice.hpp"

namespace tandem::conformance {
namespace {

namespace asio = boost::asio;
namespace json = boost::json;
using to_client::Fault;

template <class Frame>
std::string batch_of(const Frame& frame) {
    Buffer frames;
    Buffer batch;
    wire::put_frame<to_client::Any>(frames, frame);
    put_batch(batch, frames.view());
    return std::string(batch.view());
}

std::string reply_in(const json::object& answer) {
    if (answer.contains("perhaps_refused")) return std::string(perhaps_refused_notice());
    if (answer.contains("forgotten")) return std::string(forgotten_notice());
    if (answer.contains("parked")) return seal(Notice{Notice::Kind::parked, answer.at("parked").as_string()});
    return answer.contains("reply") ? encode_message(Total{answer.at("reply").at("total").as_int64()}) : "";
}

Fault fault_in(const json::object& refusal) {
    if (refusal.contains("by_handler") || refusal.contains("kept")) return Fault::declined;
    if (refusal.contains("reused")) return Fault::reused;
    return refusal.contains("denied") ? Fault::unauthorized : Fault::refused;
}

std::optional<std::int64_t> amount_in(ByteView message) {
    const std::optional<Add> add = decode_message<Add>(message);
    return add ? std::optional(add->amount) : std::nullopt;
}

class Conversation {
public:
    explicit Conversation(Line& line) : line_(line) {}

    void run() {
        std::string preamble(client_preamble.size(), '\0');
        asio::read(line_.socket, asio::buffer(preamble));
        while (!is_over_) {
            if (!line_.has_news()) {
                say(to_client::Heartbeat{});
                continue;
            }
            BatchHeader header;
            asio::read(line_.socket, asio::buffer(&header, sizeof header));
            std::string frames(header.size, '\0');
            asio::read(line_.socket, asio::buffer(frames));
            wire::for_each_frame<from_client::Any>(frames, [this](const auto& frame) {
                if (!is_over_ && !line_.is_frozen) on(frame);
            });
        }
    }

private:
    template <class Frame>
    void say(const Frame& frame) {
        line_.write(batch_of(frame));
    }

    void on(const auto& /*unanswered*/) {}
    void on(const from_client::Ping& /*ping*/) { say(to_client::Heartbeat{}); }
    void on(const from_client::Producer& frame) { producer_ = frame.name; }

    void on(const from_client::Hello& hello) {
        producer_ = hello.producer;
        say(to_client::Welcome{"scripted", 1});
        say(to_client::Describe{client::describe<Total>()});
    }

    void on(const from_client::Input& input) {
        answer_input(input.id, line_.script.answer(SentInput{producer_, input.seq, "", amount_in(input.message)}));
    }

    void on(const from_client::KeyedInput& input) {
        answer_input(input.id, line_.script.answer(SentInput{"", 0, std::string(input.key), amount_in(input.message)}));
    }

    void on(const from_client::SubscribeInEra& frame) {
        answer_stream(frame.subscribe.id,
                      fmt::format("follow {} era {}", frame.subscribe.after.value_or(0), frame.era));
    }

    void on(const from_client::Consume& frame) {
        answer_stream(frame.id, fmt::format("consume {}", frame.after.empty() ? "-" : frame.after));
    }

    void on(const from_client::Acknowledge& frame) {
        const json::value answer = line_.script.answer(fmt::format("ack {}", frame.through));
        is_fault(answer) ? fail(frame.id, answer) : say(to_client::Done{frame.id});
    }

    void fail(CallId id, const json::value& fault) {
        if (fault == "unavailable") say(to_client::Goodbye{Fault::busy, "as the script says"});
        if (fault == "turn away") say(to_client::Goodbye{Fault::unauthorized, "as the script says"});
        // A proxy that speaks HTTP is one more source of nonsense.
        line_.fail(fault == "proxy error" ? "nonsense" : fault,
                   batch_of(to_client::Saved{id, false, "its end is lost"}));
        is_over_ = true;
    }

    void answer_input(CallId id, const json::value& scripted) {
        if (is_fault(scripted)) return fail(id, scripted);
        const json::object& answer = scripted.as_object();
        const json::value& status = answer.at("status");
        if (answer.contains("compared")) say(to_client::Uncompared{id, answer.at("next").to_number<std::uint64_t>()});
        if (status == "unknown")
            return say(to_client::Failed{id, answer.contains("taken") ? Fault::busy : Fault::unknown, ""});
        if (status == "gap") return say(to_client::Gap{id, answer.at("expected").to_number<std::uint64_t>()});
        if (status == "refused") return say(to_client::Failed{id, fault_in(answer), answer.at("detail").as_string()});
        if (status != "expired") return say(to_client::Saved{id, status == "duplicate", reply_in(answer)});
        const WallTime now{std::chrono::seconds(answer.at("now").as_int64())};
        say(to_client::Expired{id, now, answer.at("forgotten").as_bool()});
    }

    void answer_stream(CallId id, const std::string& request) {
        const json::value events = line_.script.answer(request);
        if (is_fault(events)) return fail(id, events);
        for (const json::value& event : events.as_array()) {
            if (is_fault(event)) return fail(id, event);
            tell(id, StreamEvent(event));
        }
    }

    void tell(CallId id, const StreamEvent& event) {
        const std::string record = encode_message(Total{1});
        if (event.name == "start") say(to_client::Subscribed{id, event.number()});
        if (event.name == "era") say(to_client::NewEra{id, event.number()});
        if (event.name == "record") say(to_client::Record{id, event.number(), record});
        if (event.name == "gap") say(to_client::Missed{id, event.number(), std::stoull(event.second)});
        if (event.name == "reset") say(to_client::Reset{id, event.number()});
        if (event.name == "denied") say(to_client::Failed{id, Fault::unauthorized, "not yours"});
        if (event.name.ends_with("open")) say(to_client::Consuming{id, event.first, event.name == "reopen"});
        if (event.name == "missed") say(to_client::Missed{id});
        if (event.name == "consumed") say(to_client::Consumed{id, "tally/a", 1, record, event.first});
    }

    Line& line_;
    std::string producer_;
    bool is_over_ = false;
};

}  // namespace

void speak_binary(Line& line) {
    Conversation(line).run();
}

}  // namespace tandem::conformance
