// Inputs on their way from a gateway to a primary, and their answers, in bundles (journal/bundles.md). A lane then
// routes, admits and logs all that one gateway has for one shard in a beat at once. Each input is still an event of its
// own with an answer of its own, and no node sees a bundle. From `since::bundles` on.
#pragma once

#include <optional>
#include <vector>

#include "replication/channels/by_shard.hpp"
#include "replication/frames.hpp"

namespace tandem {

struct LaneContext;

// Some of one gateway's inputs to one shard, as the events that its log is to have. Never empty.
struct Bundle {
    // Empty unless the frame holds only requests, and all are from that gateway.
    static std::optional<Bundle> open(Endpoint from, const peer::Inputs& inputs);
    // It lies in `scratch`.
    static Bundle of_one(Endpoint from, const peer::Request& input, Buffer& scratch);

    // Splits off the first `most`, or all. What is left may be empty.
    Bundle take_front(std::uint32_t most);
    // Calls `handle` with each as a peer::Request.
    void for_each(ShardId shard, const auto& handle) const {
        for (wire::Reader reader(events); !reader.done();) {
            const event::Request request = next_in(reader);
            handle(peer::Request{shard, request.id, request.payload, kind, edition});
        }
    }

    RequestKind kind = RequestKind::input;
    Edition edition = 0;
    std::uint32_t count = 0;
    std::uint64_t last_id = 0;
    ByteView events;

private:
    static event::Request next_in(wire::Reader& reader) {
        if (reader.varint() != wire::tag_of<event::Any, event::Request>) reader.fail();
        return reader.get<event::Request>();
    }
};

// Sends a gateway's requests to their primaries. Each shard's keep their order, and only inputs pass each other.
class InputBundler {
public:
    explicit InputBundler(LaneContext& lane) : lane_(lane) {}

    // Of from_gateway::Any.
    void send(ByteView frames);

private:
    using Place = std::uint32_t;  // In `inputs_`, counted from one.
    struct Waiting {
        peer::Request input;
        Place next = 0;  // To the same shard.
    };

    void add(const peer::Request& input);
    void flush();
    // Returns the first input that was left for another bundle, if any.
    Place send_from(Place first);

    LaneContext& lane_;
    std::vector<Waiting> inputs_;
    std::vector<Place> firsts_;
    ByShard<Place> lasts_;
    Buffer events_;
};

// Sends a primary's answers. Those that follow each other to one gateway and say the same share a frame.
class AnswerBundler {
public:
    explicit AnswerBundler(LaneContext& lane) : lane_(lane) {}

    void add(const output::Answer& answer);
    // Before anything else is sent that must not pass them.
    void flush();

private:
    LaneContext& lane_;
    std::optional<Endpoint> to_;  // Empty if none is waiting.
    std::uint64_t first_id_ = 0;
    std::uint64_t last_id_ = 0;
    Buffer payload_;
    Buffer steps_;
};

}  // namespace tandem
