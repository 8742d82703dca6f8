// A primary's dealings with gateways: it logs their requests, has them wait, or refuses them.
#include "base/rare.hpp"
#include "protocol/requests.hpp"
#include "replication/log/primary.hpp"

namespace tandem {
namespace {

constexpr std::chrono::minutes time_to_make_room{10};  // Twice as long as records are kept by default.

// What the shard is to log of a request, if it may take it. One that is set back would answer from a state that others
// have left behind, so it takes only what revives it. Once it has caught up, a late copy of that could set it back.
std::optional<ByteView> admitted_part(const Map& map, ShardId shard, const peer::Request& request) {
    // This one has no answer, and the copies that a revival needs may be waiting for it.
    if (!request.is_input() && request::is_any_of<request::TryLoading>(request.payload)) return request.payload;
    wire::Reader reader(request.payload);
    if (request.is_input() || reader.varint() != wire::tag_of<request::Any, request::Revive>) {
        return map.is_set_back(shard) ? std::nullopt : std::optional(request.payload);
    }
    const auto revive = reader.get<request::Revive>();
    const bool is_due = std::ranges::count(map.later.set_back, SetBack{shard, revive.since}) != 0;
    return is_due ? std::optional(revive.command) : std::nullopt;
}

// What these let go may be dropped only when it has aged, or when some reader's lease has run out.
bool makes_room(ByteView payload) {
    using namespace request;
    wire::Reader reader(payload);
    if (reader.varint() == wire::tag_of<Any, Fenced>) payload = reader.get<Fenced>().command;
    return is_any_of<Kill, Erase, Acknowledge, AcknowledgePart, DeleteConsumer>(payload);
}

// For a request whose gateway has heard of other erasures than this box has.
bool must_await_guard(const GuardedNames& guarded, GuardCount of_gateway, const peer::Request& request) {
    if (guarded.missed_since(of_gateway) == 0) return request::is_any_of<request::FindLogEnd>(request.payload);
    if (!request::is_any_of<request::Input, request::AnswerCall>(request.payload)) return request.is_input();
    wire::Reader reader(request.payload.substr(1));
    return guarded.may_have_named_since(of_gateway, wire::Fixed64{hash64(reader.get<ByteView>())});
}

}  // namespace

void Primary::on(Endpoint from, const peer::Request& request) {
    if (request.kind == RequestKind::rate_report) {
        if (const auto report = wire::decode<from_gateway::RateReport>(request.payload))
            lane_.send(from, token_buckets_.on(from, *report, lane_.now));
        return;
    }
    if (!request.is_input() && places_cut(from, request)) return;
    Service* serving = service();
    if (serving == nullptr) return defer(from, request);
    log_due_tick(*serving);
    // Readers and operators are few. Held up with the inputs, they would never get through a flood of those.
    if (!request.is_input()) return full() ? refuse(from, request) : take(*serving, from, request);
    offer(*serving, from, Bundle::of_one(from, request, lane_.lone_input));
}

void Primary::on(Endpoint from, const peer::Inputs& inputs) {
    const std::optional<Bundle> bundle = Bundle::open(from, inputs);
    if (!bundle) return static_cast<void>(++lane_.figures.frames_dropped);
    Service* serving = service();
    if (serving == nullptr)
        return bundle->for_each(inputs.shard, [&](const peer::Request& input) { defer(from, input); });
    log_due_tick(*serving);
    offer(*serving, from, *bundle);
}

void Primary::offer(Service& service, Endpoint from, Bundle inputs) {
    if (turns_inputs_away()) {
        service.admission.on_refusing(from, inputs.kind);
        return refuse(from, inputs);
    }
    log_owed_tick(service);
    if (const std::uint32_t room = service.admission.lets_in(inputs.kind, door(service)); room != 0)
        take(service, from, inputs.take_front(room));
    if (inputs.count != 0 && !service.admission.hold(from, inputs)) refuse(from, inputs);
}

// After this entry's messages and timers.
void Primary::admit_inputs() {
    Service* serving = service();
    if (serving == nullptr) return;
    take_deferred_messages(*serving);
    if (!events_.empty()) log_due_tick(*serving);
    log_owed_tick(*serving);
    serving->admission.admit([&] { return door(*serving); },
                             [&](Endpoint from, const Bundle& inputs) { take(*serving, from, inputs); });
}

void Primary::refuse(Endpoint from, const peer::Request& request) {
    TANDEM_RARE("request refused as busy");
    ++lane_.figures.requests_refused;
    lane_.send(from, peer::Busy{request.id});
}

void Primary::refuse(Endpoint from, const Bundle& inputs) {
    inputs.for_each(replica_.shard(), [&](const peer::Request& input) { refuse(from, input); });
}

// Usually nothing could keep out any of them, and their bytes go into the entry unread.
void Primary::take(Service& service, Endpoint from, const Bundle& inputs) {
    const Map& map = *lane_.map;
    const auto [edition, guards] = RequestEdition::unpack(inputs.edition);
    if (edition != service.ownership.edition || guards != map.since_11().guarded.count || map.is_held() ||
        map.is_set_back(replica_.shard()) || service.large_emitters.has_any()) [[unlikely]]
        return inputs.for_each(replica_.shard(), [&](const peer::Request& input) { take(service, from, input); });
    begin_events(inputs.count).append(inputs.events);
    service.admission.on_logged(from, inputs, open_index(), returns_credit_early());
    note_request_logged();
}

void Primary::take(Service& service, Endpoint from, const peer::Request& request) {
    const auto [edition, guards] = RequestEdition::unpack(request.edition);
    if (edition != service.ownership.edition) return TANDEM_RARE("request for another edition dropped");
    if (const GuardedNames& guarded = lane_.map->since_11().guarded;
        guards != guarded.count && must_await_guard(guarded, guards, request)) [[unlikely]]
        return refuse(from, request);
    const std::optional<ByteView> payload = admitted_part(*lane_.map, replica_.shard(), request);
    if (!payload || service.large_emitters.turns_away(*payload)) return refuse(from, request);
    if (lane_.map->is_held() && request::awaits_release(*payload)) {
        Buffer held;
        wire::put_frame<answer::Any>(held, answer::Held{});
        return lane_.send(from, peer::Answer{request.id, held.view()});
    }
    if (lacks_disk_room_ && makes_room(*payload)) makes_room_until_ = lane_.now + time_to_make_room;
    // Gateways probe idle shards, which must not look like work.
    const bool is_probe =
        !request.is_input() && wire::Reader(*payload).varint() == wire::tag_of<request::Any, request::WhichModules>;
    log(event::Request{from, request.id, *payload}, is_probe ? 0 : 1);
    const LogIndex entry = open_index();
    request.is_input() ? service.admission.on_logged(from, {request.kind, request.edition, 1, request.id}, entry,
                                                     returns_credit_early())
                       : service.cut_wait.on_logged(entry, from, request.id, *payload);
    note_request_logged();
}

void Primary::note_request_logged() {
    const LogIndex entry = open_index();
    if (!uncommitted_requests_.empty() && uncommitted_requests_.back().first == entry) uncommitted_requests_.pop_back();
    uncommitted_requests_.push_back({entry, replica_.time()});
}

}  // namespace tandem
