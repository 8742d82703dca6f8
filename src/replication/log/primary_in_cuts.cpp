// A primary's own steps in a cut, which need no node. cut_wait.hpp says what they are for.
#include "protocol/requests.hpp"
#include "replication/log/primary.hpp"

namespace tandem {
namespace {

void answer_done(LaneContext& lane, Endpoint to, std::uint64_t id) {
    Buffer done;
    wire::put_frame<answer::Any>(done, answer::Done{});
    lane.send(to, peer::Answer{id, done.view()});
}

}  // namespace

bool Primary::places_cut(Endpoint from, const peer::Request& request) {
    constexpr std::size_t most_remembered = 64;
    wire::Reader reader(request.payload);
    if (reader.varint() != wire::tag_of<request::Any, request::AdvanceCut>) return false;
    const auto advance = reader.get<request::AdvanceCut>();
    if (advance.step != CutStep::place && advance.step != CutStep::placed) return false;
    if (advance.step == CutStep::placed) {
        if (placed_cuts_.size() == most_remembered) placed_cuts_.erase(placed_cuts_.begin());
        placed_cuts_.push_back(advance.cut);
        answer_done(lane_, from, request.id);
    } else if (tail_bytes() > lane_.tuning.tail_that_stops) {
        refuse(from, request);
    } else {
        log_cut_step(advance.cut, CutStep::take);
        placings_.push_back({open_index(), from, request.id});
    }
    return true;
}

void Primary::answer_placings() {
    for (; !placings_.empty() && placings_.front().entry <= replica_.log().committed(); placings_.pop_front())
        answer_done(lane_, placings_.front().from, placings_.front().id);
}

// The seal then finds no cut, and the gateway tries again.
void Primary::drop_overdue_cuts(Service& service) {
    for (const CutId cut : service.cut_wait.take_overdue(lane_.now)) log_cut_step(cut, CutStep::drop);
}

}  // namespace tandem
