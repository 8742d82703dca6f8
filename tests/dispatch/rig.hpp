// A dispatcher with one shard, stepped by hand.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "dispatch/outcomes.hpp"
#include "gateway/dispatch/dispatcher.hpp"
#include "protocol/gateway_frames.hpp"

namespace tandem {

struct SentRequest {
    RequestId id = 0;
    request::Any request;
    InputNotes notes;
    RequestKind kind{};
    ShardId shard = 0;

    template <class Kind>
    [[nodiscard]] bool is() const {
        return std::holds_alternative<Kind>(request);
    }
    template <class Kind>
    [[nodiscard]] const Kind& as() const {
        return std::get<Kind>(request);
    }
};

class Rig {
public:
    explicit Rig(CallLimits limits = {}, std::uint32_t shards = 1) : dispatcher(shards, 1000, limits), shards_(shards) {
        fail_over();
    }

    // Gives each shard a new primary.
    void fail_over(bool repaired = true) {
        primary = static_cast<BoxId>((primary + 1) % 3);
        Map map;
        map.shards.assign(shards_, {.line_ups = {{Epoch{}, {{primary, true}, {3, true}, {4, repaired}}}}});
        dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
        for (ShardId shard = 0; shard < shards_; ++shard) dispatcher.deliver(frame_of(to_gateway::Led{shard, primary}));
    }

    // Shard 0 becomes the child of a split, which goes on until the next failover.
    void begin_split() {
        Map map = *dispatcher.map();
        map.shards[0].birth = Birth::awaited;
        dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
    }
    void turn_all_away_for(Duration time) {
        for (const Instant end = now_ + time; now_ < end; pass(std::chrono::milliseconds(10))) {
            for (const SentRequest& request : sent()) answer(request.id, answer::Busy{});
        }
    }

    void pass(Duration time) {
        for (const Instant end = now_ + time; now_ < end;) {
            now_ += std::chrono::milliseconds(10);
            dispatcher.set_time(now_);
            dispatcher.tick();
        }
    }

    // What the dispatcher has sent since the last call.
    std::vector<SentRequest> sent() {
        const std::string& frames = kept_.emplace_back(dispatcher.outbox().view());
        dispatcher.outbox().clear();
        std::vector<SentRequest> requests;
        wire::for_each_frame<from_gateway::Any>(frames, [&](const from_gateway::Request& frame) {
            wire::Reader payload(frame.payload);
            wire::read_frame<request::Any>(payload, [&](const auto& kind) { requests.push_back({frame.id, kind}); });
            requests.back().notes.read(payload.rest());
            requests.back().kind = frame.kind;
            requests.back().shard = frame.shard;
        });
        return requests;
    }

    template <class Answer>
    static std::string answer_frame(RequestId id, const Answer& answer) {
        Buffer payload;
        wire::put_frame<answer::Any>(payload, answer);
        return frame_of(to_gateway::Answer{id, payload.view()});
    }
    template <class Frame>
    static std::string frame_of(const Frame& frame) {
        Buffer bytes;
        wire::put_frame<to_gateway::Any>(bytes, frame);
        return std::string(bytes.view());
    }
    template <class Answer>
    void answer(RequestId id, const Answer& answer) {
        dispatcher.deliver(answer_frame(id, answer));
    }

    Dispatcher dispatcher;
    BoxId primary = 0;

private:
    std::uint32_t shards_;
    Instant now_;
    std::deque<std::string> kept_;  // Requests point into these.
};

// Record n holds the text of n.
inline std::string records_between(RecordNumber first, RecordNumber last) {
    Buffer list;
    for (RecordNumber number = first; number <= last; ++number) wire::put(list, std::to_string(number));
    return std::string(list.view());
}

class Reader : public FeedReader {
public:
    void on_start(RecordNumber after) override { seen.push_back("after " + std::to_string(after)); }
    void on_record(RecordNumber number, ByteView message) override {
        seen.emplace_back(std::to_string(number) == message ? message : "a misnumbered record");
    }
    void on_missed(RecordNumber first, RecordNumber last) override {
        seen.push_back("missed " + std::to_string(first) + "-" + std::to_string(last));
    }
    void on_reset(RecordNumber after) override { seen.push_back("reset to " + std::to_string(after)); }
    [[nodiscard]] bool is_full() const override { return full; }

    std::vector<std::string> seen;
    bool full = false;
};

}  // namespace tandem
