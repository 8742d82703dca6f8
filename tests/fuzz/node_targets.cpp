// What a node makes of snapshots, entries, requests, a parent shard's seed and a backup's items. A log that names no
// protocol runs by the oldest rules, so the targets called new_... name the newest.
#include <ranges>

#include "module/module.hpp"
#include "node_runs.hpp"
#include "protocol/cut_items.hpp"
#include "protocol/transcript.hpp"
#include "runtime/rig.hpp"
#include "runtime/state/letters.hpp"
#include "targets.hpp"

namespace tandem::fuzz {
namespace {

using namespace std::chrono_literals;

std::string with_checksum(std::string bytes) {
    return bytes += wire::encode(wire::Fixed64{hash64(bytes)});
}

// Unlike a length, a mark between the layers survives their mutation.
constexpr std::string_view between_layers = "|layer|";

std::string sealed_layers(ByteView layers) {
    std::string sealed;
    for (const auto part : std::views::split(layers, between_layers)) {
        const std::string layer(part.begin(), part.end());
        sealed += with_checksum(layer + wire::encode(wire::Fixed64{layer.size()}));
    }
    return sealed;
}

// The input is a base and its increments, or else a snapshot of format 2, without lengths and checksums. A state that
// loads can be saved, and that loads again.
bool snapshot(ByteView input) {
    const auto reload = [](ByteView state) { return snapshot_after(state, "", rig::test_module); };
    const auto saved = reload(input.starts_with(2) ? with_checksum(std::string(input)) : sealed_layers(input));
    TANDEM_CHECK(!saved || reload(*saved));
    return saved.has_value();
}

// Gives shard 0 a little of everything.
void fill(rig::Rig& rig) {
    using enum rig::Verb;
    rig.stopped = {1};
    rig.ask(0, request::PutConsumer{{"c", "w/"}});
    rig.ask(request::Subscribe{rig::name_on(0), std::nullopt});
    rig.run(rig::name_on(0), {{emit, 3}, {watch, 0, rig::name_on(2)}, {reply}, {after, 9000}});
    rig.run(rig::name_on(0, 1), {{send, 0, rig::name_on(1)}});
    rig.run(rig::name_on(0, 2), {{fail}});
    rig.run(rig::name_on(0, 3), {{emit, 1}, {exit}});
    rig.ask(request::Input{rig::name_on(0), producer_id("p"), 1, encode_message(rig::Script{{{reply}}})},
            InputNotes{.producer = "p"});
    rig.pass(2s);
}

Seeds snapshot_seeds() {
    rig::Rig rig;
    fill(rig);
    std::string layer = rig.snapshot_of(0, true);
    layer.resize(layer.size() - 2 * sizeof(wire::Fixed64));
    return {layer, layer + std::string(between_layers) + layer};
}

// Does with a text all that a handler can do, whatever the text says.
struct Echo {
    std::string heard;

    void on(Context& context, const rig::Report& report) {
        heard = report.text;
        context.emit(report);
        context.after(1s, report);
        if (context.sender().empty()) context.reply(report);
        if (report.number == 1) context.send(report.text, rig::Report{});
        if (report.number == 2) context.watch(report.text);
        if (report.number == 3) context.exit();
    }
    void on(Context& /*context*/, const Exited& exited) { heard = exited.name; }
};
TANDEM_FIELDS(Echo, heard)

void define_echo(Types& types) {
    types.process<Echo, rig::Report>("w");
}

std::shared_ptr<const Module> echo_module(ModuleHash /*any*/) {
    static const std::shared_ptr<const Module> echo = Module::linked(&module_entry<&define_echo>);
    return echo;
}

// The input is requests, as a gateway passes them on.
bool requests(ByteView input) {
    std::string events = frames_of<event::Any>(event::Begin{}, event::UseProtocol{oldest_protocol});
    wire::Reader reader(input);
    for (std::uint64_t id = 1; !reader.done(); ++id) {
        events += frames_of<event::Any>(event::Request{{}, id, reader.get<ByteView>()}, event::Tick{});
    }
    return copies_agree(order_to_execute(1, events), echo_module) && reader.ok();
}

bool new_requests(ByteView input) {
    return copies_agree_on_requests(input, echo_module);
}

Seeds request_seeds() {
    const std::string name = rig::name_on(0);
    std::string requests;
    const auto add = [&](const auto& request) { requests += wire::encode(frames_of<request::Any>(request)); };
    add(request::Subscribe{name, 0});
    add(request::SubscribeBriefly{name, 0});
    for (const std::int64_t number : {1, 2, 3, 4}) {
        const std::string message = encode_message(rig::Report{number, rig::name_on(0, 1)});
        add(request::Input{name, {}, static_cast<std::uint64_t>(number), message});
    }
    Buffer noted;
    wire::put_frame<request::Any>(noted, request::Input{name, producer_id("p"), 1, encode_message(rig::Report{})});
    InputNotes{.digest = 7, .producer = "p", .key = {wire::Fixed64{1}}, .follows = true}.put(noted);
    requests += wire::encode(noted.view());
    add(request::FindNumbers{"w/", true, producer_id("p")});
    add(request::ListProducers{});
    add(request::ReleaseReplies{name, producer_id("p"), 1});
    add(request::ReleaseOwnReplies{{name, producer_id("p"), 1}, InputNotes{}.owner()});
    add(request::Check{rig::second_version, {"Echo.heard"}});
    add(request::Read{name});
    add(request::ReadPart{name, 1});
    add(request::List{.limit = 5});
    add(request::Prepare{rig::second_version, 1});
    add(request::Switch{rig::second_version, 1});
    add(request::Resume{name});
    add(request::Kill{name});
    Seeds seeds{requests};
    requests.clear();
    add(request::PutConsumer{{"c", "w/", {"Report"}, 1000}});
    requests += wire::encode(noted.view());
    add(request::ReadBacklog{.consumer = "c", .page_bytes = 100});
    add(request::Acknowledge{"c", "w/", {1, 1}});
    add(request::SetTable{"t", 1, encode_message(rig::Report{})});
    boost::mp11::mp_for_each<request::Any>(add);  // So that no kind is forgotten.
    add(request::DeleteConsumer{"c"});
    seeds.push_back(requests);
    for (const CutContents& contents : {CutContents{}, {CutContents::Kind::states_and_mail, "w/", {"heard"}}}) {
        requests = wire::encode(noted.view());
        add(request::OpenCut{{}, contents});
        add(request::AdvanceCut{{}, CutStep::take});
        add(request::Kill{name});
        add(request::AdvanceCut{{}, CutStep::seal, {1, 2}});
        add(request::ReadCut{{}, {}, 50});
        add(request::ReadCut{{}, {1, 3}, 5000});
        seeds.push_back(requests);
    }
    return seeds;
}

// The input is entries, each of whose events may be compressed.
bool events(ByteView input) {
    std::string orders;
    std::uint64_t index = 0;
    wire::Reader reader(input);
    while (!reader.done()) orders += order_to_execute(++index, reader.get<ByteView>());
    return copies_agree(orders, echo_module) && reader.ok();
}

Seeds event_seeds() {
    const std::string to = rig::name_on(0);
    const std::string from = rig::name_on(1);
    const std::string message = encode_message(rig::Report{1, from});
    const std::string parcel = frames_of<runtime::letter::Any>(
        runtime::letter::Message{to, from, message}, runtime::letter::Watch{to, from, 1},
        runtime::letter::Pressure{to, from, {1}}, runtime::letter::Exited{to, from, 1});
    const event::Message arrival{1, 16, parcel};
    const std::string begin = wire::encode(begin_upgraded() + frames_of<event::Any>(arrival));
    const std::string rest = wire::encode(frames_of<event::Any>(event::Tick{}, event::Confirmed{16, {{1, 16}}})) +
                             wire::encode(frames_of<event::Any>(event::Divergence{to, "why"}, arrival));
    Buffer scratch;
    const std::string many = frames_of<event::Any>(arrival, arrival, arrival, arrival, arrival, arrival, arrival);
    using namespace runtime::letter;  // NOLINT(google-build-using-namespace)
    const Points all = Points::of(Layout().range_of(0));
    const std::string for_all =
        frames_of<Any>(Broadcast{{}, from, all, "w/", message}, RollCall{{}, {}, all, all, 1}, Present{{}, {}, all, 1},
                       Table{{}, {}, all, 1, "t", 1, message}, TableSwitch{{}, {}, all, 1});
    return {begin + wire::encode(frames_of<event::Any>(event::Message{2, 16, for_all})) + rest,
            begin + wire::encode(pack_events(many, scratch)) + rest,
            begin + wire::encode(frames_of<event::Any>(event::Split{{{0, 1000}}})) + rest};
}

Seeds new_event_seeds() {
    const std::string begin = wire::encode(begin_upgraded());
    Seeds seeds = event_seeds();
    const auto alone = [](const auto& event) { return wire::encode(frames_of<event::Any>(event)); };
    seeds.push_back(seeds[0] + alone(event::SplitInPlace{rig::shard_count, 0, {{0, 1000}}}) + alone(event::Release{}));
    seeds.push_back(seeds[1] + alone(event::Branches{{{BranchId{1}}, {BranchId{2}, 1, true}}}) +
                    alone(event::CommittedBefore{}) + alone(event::IdsAbove{7}));
    seeds.push_back(seeds[1] + alone(event::Outage{true}) + begin + alone(event::Forked{}) +
                    wire::encode(preface_mark + wire::encode(Preface{1, wire::encode(TranscriptPiece{1})})));
    return seeds;
}

// The input is as for `snapshot`. That shard splits in place, and the states of both halves load again.
bool split_half(ByteView input) {
    constexpr ShardId child = rig::shard_count;
    const std::string split = order_to_execute(1, frames_of<event::Any>(event::SplitInPlace{child, 0, {{0, 1}}}));
    const std::string inherit =
        frames_of<to_node::Any>(to_node::Bequeath{0, child, true}, to_node::Load{child}) +
        order_to_execute(1, begin_upgraded(), child) +
        order_to_execute(2, frames_of<event::Any>(event::Inherit{{Term{1}, LogIndex{1}}}), child);
    FedNode node(rig::test_module);
    node.load(0, sealed_layers(input));
    node.obey(split);
    node.obey(inherit + order_to_execute(2, frames_of<event::Any>(event::Release{})));
    return std::ranges::all_of(std::array<ShardId, 2>{0, child}, [&](ShardId shard) {
        const auto saved = node.snapshot(shard);
        TANDEM_CHECK(!saved || snapshot_after(*saved, "", rig::test_module, shard));
        return saved.has_value();
    });
}

// The input is a shard's part of a backup. Whatever is restored can be saved, and that loads again.
bool backup_items(ByteView input) {
    bool is_whole = true;
    ByteView stream = input;
    for (ByteView next = take_item(stream); !next.empty(); next = take_item(stream)) {
        const auto item = decode_item(next);
        is_whole = is_whole && item && is_restored_on(*item, Layout().range_of(0));
    }
    std::string logged = begin_upgraded();
    const auto add = [&](const auto& request) {
        logged += frames_of<event::Any>(event::Request{{}, logged.size(), frames_of<request::Any>(request)});
    };
    add(request::Restore{RestoreStep::begin});
    add(request::RestorePart{{}, 0, input});
    add(request::Restore{RestoreStep::finish});
    add(request::Restore{RestoreStep::release});
    add(request::List{.limit = 5});
    const std::string orders = order_to_execute(1, logged);
    const auto cold = snapshot_after("", orders, rig::test_module, 0, all_cold());
    TANDEM_CHECK(!cold || snapshot_after(*cold, "", rig::test_module));
    return copies_agree(orders, rig::test_module, 0, ColdOptions{}) && is_whole && stream.empty();
}

Seeds backup_seeds() {
    constexpr CutId cut{7};
    rig::Rig rig;
    fill(rig);
    rig.ask(0, request::OpenCut{cut});
    rig.ask(0, request::AdvanceCut{cut, CutStep::take});
    rig.ask(0, request::AdvanceCut{cut, CutStep::seal});
    return {std::string(std::get<answer::CutPage>(rig.ask(0, request::ReadCut{cut, {}, 1'000'000})).bytes)};
}

}  // namespace

std::vector<Target> node_targets() {
    return {{"snapshot", snapshot, snapshot_seeds},
            {"requests", requests, request_seeds},
            {"events", events, event_seeds},
            {"new_requests", new_requests, request_seeds},
            {"new_events", events, new_event_seeds},
            {"split_half", split_half, snapshot_seeds},
            {"backup_items", backup_items, backup_seeds}};
}

}  // namespace tandem::fuzz
