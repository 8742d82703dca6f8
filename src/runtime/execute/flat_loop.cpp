#include "runtime/execute/flat_loop.hpp"

#include "runtime/execute/inputs.hpp"
#include "runtime/execute/letters.hpp"
#include "runtime/execute/routine.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/serving.hpp"

namespace tandem::runtime {
namespace {

using Item = Worklist::Item;

[[gnu::always_inline]] inline void begin_letters_run(Turn& turn, const auto& letter) {
    if (turn.shard.broadcasts) [[unlikely]]
        catch_up_before_letter(turn, letter.to);
    begin_logged_run(turn, letter.to, weight_of(letter));
}

[[gnu::cold]] void catch_up_before_request(Turn& turn, ByteView payload) {
    using namespace request;  // NOLINT(google-build-using-namespace)
    if (is_any_of<Fenced>(payload)) {
        wire::Reader reader(payload);
        reader.varint();
        payload = reader.get<Fenced>().command;
    }
    const ByteView process = addressee_of(payload);
    if (is_any_of<Input, AnswerCall>(payload) && turn.shard.broadcasts) catch_up_before_input(turn, process);
    if (is_any_of<Kill, Erase, Guarded>(payload) && turn.shard.broadcasts) catch_up_before_run(turn, process);
    if (wire::Reader reader(payload); reader.varint() == wire::tag_of<Any, Input>)
        run_broadcasts_in_mail(turn, reader.get<Input>());
}

[[gnu::noinline]] void run_other_letter(Turn& turn, ByteView frame) {
    wire::for_each_frame<letter::Any>(frame, [&](const auto& letter) { begin_letters_run(turn, letter); });
    receive_letter(turn, frame);
}

// Only a process with ties can have work waiting. Asking `awaiting_tick` would cost far more.
[[gnu::always_inline]] inline bool may_have_backlog(const ShardState& shard, const Item& item) {
    if (shard.awaiting_tick.empty()) return false;
    const Process* const process = shard.processes.record_at(item.place, item.to);
    return process == nullptr || process->ties;
}

[[gnu::always_inline]] inline bool leaves_work(const ShardState& shard, const Item& item) {
    return !shard.local_letters.empty() || may_have_backlog(shard, item);
}

}  // namespace

bool run_letters_and_requests(Turn& turn, wire::Reader& events) {
    ShardState& shard = turn.shard;
    Worklist& worklist = turn.workspace.worklist;
    const std::size_t unread = events.rest().size();
    const std::span<Item> items = worklist.read_stretch(events, shard);
    if (!items.empty()) worklist.begin_fetching(shard, unread);
    shard.outbox.expect_letters(std::min(2 * (unread - events.rest().size()), 64 * limits::kib));
    InputsOfEntry inputs;
    for (std::size_t nth = 0; nth < items.size(); ++nth) {
        if (nth % Worklist::batch == 0) shard.residency.settle_stirred();
        worklist.fetch_ahead_of(nth, shard);
        const Item& item = items[nth];
        turn.addressee_place = item.place;
        if (item.kind == Item::Kind::message) [[likely]] {
            const letter::Message letter{item.to, item.from, item.body};
            begin_letters_run(turn, letter);
            if (turn.old.is_full) [[unlikely]]
                protocol_10::begin_trial(turn, shard.processes.find_or_add(letter.to));
            receive_message(turn, letter);
        } else if (item.kind != Item::Kind::other_letter) {
            if (shard.broadcasts || may_have_backlog(shard, item)) [[unlikely]]
                catch_up_before_request(turn, item.body);
            begin_logged_run(turn, item.to, item.body.size());
            const event::Request request{item.origin, item.request, item.body};
            item.kind == Item::Kind::input ? inputs.take(turn, request) : serve(turn, request);
        } else {
            run_other_letter(turn, item.body);
        }
        if (leaves_work(shard, item)) finish_long_run(turn, item.to, item.kind == Item::Kind::other_request);
    }
    return events.rest().size() != unread;
}

}  // namespace tandem::runtime
