#include "replication/channels/bundles.hpp"

#include "base/rare.hpp"
#include "replication/context.hpp"

namespace tandem {
namespace {

bool speaks_bundles(const LaneContext& lane) {
    return lane.map && lane.map->protocol >= since::bundles;
}

void put_as_event(Buffer& events, Endpoint from, const peer::Request& input) {
    wire::put_frame<event::Any>(events, event::Request{from, input.id, input.payload});
}

}  // namespace

std::optional<Bundle> Bundle::open(Endpoint from, const peer::Inputs& inputs) {
    Bundle bundle{.kind = inputs.kind, .edition = inputs.edition, .events = inputs.events};
    wire::Reader reader(inputs.events);
    do {
        const event::Request request = next_in(reader);
        if (request.origin != from) reader.fail();
        bundle.last_id = request.id;
        ++bundle.count;
    } while (!reader.done());
    return reader.ok() && peer::Request{.kind = inputs.kind}.is_input() ? std::optional(bundle) : std::nullopt;
}

Bundle Bundle::of_one(Endpoint from, const peer::Request& input, Buffer& scratch) {
    scratch.clear_after_burst();
    put_as_event(scratch, from, input);
    return {input.kind, input.edition, 1, input.id, scratch.view()};
}

Bundle Bundle::take_front(std::uint32_t most) {
    Bundle front = *this;
    if (most < count) {
        TANDEM_RARE("a part of a bundle is taken");
        wire::Reader reader(events);
        for (front.count = 0; front.count < most; ++front.count) front.last_id = next_in(reader).id;
        front.events.remove_suffix(reader.rest().size());
    }
    count -= front.count;
    events.remove_prefix(front.events.size());
    return front;
}

void InputBundler::send(ByteView frames) {
    const bool bundles = speaks_bundles(lane_);
    wire::for_each_frame<from_gateway::Any>(frames, [&](const from_gateway::Request& request) {
        if (bundles && request.is_input()) return add(request);
        flush();
        lane_.send_to_primary(request.shard, request);
    });
    flush();
}

void InputBundler::add(const peer::Request& input) {
    constexpr std::size_t most_waiting = 16384;  // Their bytes then stay in the processor's cache.
    if (inputs_.size() == most_waiting) flush();
    inputs_.push_back({input});
    const auto place = static_cast<Place>(inputs_.size());
    const Place last = std::exchange(lasts_[input.shard], place);
    (last == 0 ? firsts_.emplace_back() : inputs_[last - 1].next) = place;
}

void InputBundler::flush() {
    for (Place first : firsts_) {
        lasts_[inputs_[first - 1].input.shard] = 0;
        while (first != 0) first = send_from(first);
    }
    firsts_.clear();
    inputs_.clear();
}

InputBundler::Place InputBundler::send_from(Place first) {
    // The primary looks at its bounds once for each bundle, so that must be small beside them.
    const std::size_t most_bytes = lane_.tuning.entry_bytes / 16;
    const peer::Request& head = inputs_[first - 1].input;
    const auto joins = [&](Place place, std::size_t bytes) {
        if (place == 0) return false;
        const peer::Request& input = inputs_[place - 1].input;
        return input.kind == head.kind && input.edition == head.edition && bytes + input.payload.size() <= most_bytes;
    };
    Place next = inputs_[first - 1].next;
    if (!joins(next, head.payload.size())) {
        lane_.send_to_primary(head.shard, head);
        return next;
    }
    events_.clear();
    put_as_event(events_, lane_.self, head);
    do {
        put_as_event(events_, lane_.self, inputs_[next - 1].input);
        next = inputs_[next - 1].next;
    } while (joins(next, events_.size()));
    lane_.send_to_primary(head.shard, peer::Inputs{head.shard, head.kind, head.edition, events_.view()});
    return next;
}

void AnswerBundler::add(const output::Answer& answer) {
    if (to_ == answer.to && answer.id > last_id_ && same_bytes(answer.payload, payload_.view())) {
        wire::put(steps_, answer.id - std::exchange(last_id_, answer.id));
        return;
    }
    flush();
    // A longer one has a reply in it, which the next is unlikely to share.
    constexpr std::size_t longest_shared = 8;
    if (answer.payload.size() > longest_shared || !speaks_bundles(lane_))
        return lane_.answer(answer.to, peer::Answer{answer.id, answer.payload});
    to_ = answer.to;
    first_id_ = last_id_ = answer.id;
    payload_.clear();
    payload_.append(answer.payload);
}

void AnswerBundler::flush() {
    if (!to_) return;
    steps_.empty() ? lane_.answer(*to_, peer::Answer{first_id_, payload_.view()})
                   : lane_.answer(*to_, peer::Answers{first_id_, payload_.view(), steps_.view()});
    to_.reset();
    steps_.clear_after_burst();
}

}  // namespace tandem
