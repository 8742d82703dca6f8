// What is read back from a disk, and what a node makes of it: journals, snapshots, entries, maps and modules.
#include <fcntl.h>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "coordination/placed_map.hpp"
#include "io/storage/block.hpp"
#include "io/storage/snapshot_files.hpp"
#include "module/module.hpp"
#include "module/module_file.hpp"
#include "replication/repair/chain.hpp"
#include "runtime/rig.hpp"
#include "support/temp_folder.hpp"
#include "targets.hpp"

namespace tandem::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr storage::BlockPlace place{.cluster = 7, .file = 1};

const std::filesystem::path& scratch() {
    static const support::TempFolder folder;
    return folder.path();
}

void write_file(const std::filesystem::path& path, ByteView bytes) {
    os::File(path, O_WRONLY | O_CREAT | O_TRUNC).write_at(0, bytes);
}

std::string block_of(ByteView payload) {
    storage::Pages block;
    storage::begin_block(block);
    block.append(payload);
    storage::seal_block(block, place);
    return std::string(block.view());
}

std::string entry_of(std::uint64_t index, ByteView events) {
    return wire::encode(Entry{0, {Term{1}, LogIndex{index}}, Term{index > 1 ? 1U : 0U}, WallTime(1h), events});
}

// The input is a block's payload, and also the rubbish after that block.
bool journal(ByteView input) {
    Holdings holdings;
    storage::for_each_block(block_of(input).append(input), place.cluster, place.file,
                            [&](const storage::Block& block) { holdings.entries += block.payload; });
    TANDEM_CHECK(holdings.entries == input);
    static_cast<void>(storage::parse_any_block(input));

    const Chain chain = longest_chain({&holdings, 1});
    TANDEM_CHECK(chain.end <= furthest_position({&holdings, 1}));
    TANDEM_CHECK(chain.end.index == chain.start.index + chain.entries.size());
    return for_each_entry(input, [](const Entry& entry, ByteView) { park_in(entry); });
}

Seeds journal_seeds() {
    return {entry_of(1, frames_of<event::Any>(event::Begin{}, event::Tick{})) +
            entry_of(2, frames_of<event::Any>(event::Park{{}, "why"})) + entry_of(3, "")};
}

// The input is the file's summary.
bool snapshot_file(ByteView input) {
    const storage::Folder folder{scratch(), place.cluster};
    write_file(folder.snapshot(0, place.file), block_of(input) + "state");
    HeapShelf shelf;
    const auto holdings = storage::load_snapshot(folder, 0, place.file, shelf);
    TANDEM_CHECK(!holdings || ByteView("state").starts_with(holdings->snapshot));
    return holdings.has_value();
}

Seeds snapshot_file_seeds() {
    return {wire::encode(storage::SnapshotSummary{0, {}, 5, wire::Fixed64{hash64("state")}})};
}

// The snapshot that a node takes after loading `start` and obeying the orders, unless it gives up on the shard.
std::optional<std::string> snapshot_after(ByteView start, const std::string& orders, const ModuleSource& modules) {
    HeapShelf shelf;
    const BinPtr loaded = shelf.shelve(start);
    const BinPtr saved = shelf.take_bin();
    NodeCore node({rig::shard_count, rig::first_version, modules, nullptr, &shelf});
    Buffer reports;
    node.receive(frames_of<to_node::Any>(to_node::Load{.snapshot = loaded->contents()}) + orders +
                     frames_of<to_node::Any>(to_node::TakeSnapshot{.bin = saved->number()}),
                 reports);
    while (node.has_backlog()) node.work(reports);
    std::optional<std::string> snapshot;
    const auto keep = [&](const from_node::Snapshot&) { snapshot = saved->view(); };
    wire::for_each_frame<from_node::Any>(reports.view(), wire::Overloaded{keep, [](const auto&) {}});
    return snapshot;
}

// The input lacks the checksum. A state that loads can be saved, and that loads again.
bool snapshot(ByteView input) {
    const auto reload = [](ByteView state) { return snapshot_after(state, "", rig::test_module); };
    const auto saved = reload(std::string(input) + wire::encode(wire::Fixed64{hash64(input)}));
    TANDEM_CHECK(!saved || reload(*saved));
    return saved.has_value();
}

Seeds snapshot_seeds() {
    using enum rig::Verb;
    rig::Rig rig;
    rig.stopped = {1};
    rig.ask(request::Subscribe{rig::name_on(0), std::nullopt});
    rig.run(rig::name_on(0), {{emit, 3}, {watch, 0, rig::name_on(2)}, {reply}, {after, 9000}});
    rig.run(rig::name_on(0, 1), {{send, 0, rig::name_on(1)}});
    rig.run(rig::name_on(0, 2), {{fail}});
    rig.pass(2s);
    const std::string state = rig.snapshot_of(0, true);
    return {state.substr(0, state.size() - sizeof(wire::Fixed64))};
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

// The input is requests, as a gateway passes them on. A primary and a backup end in the same state, which loads.
bool requests(ByteView input) {
    static const std::shared_ptr<const Module> echo = Module::linked(&module_entry<&define_echo>);
    const auto modules = [](ModuleHash) { return echo; };
    std::string events = frames_of<event::Any>(event::Begin{});
    wire::Reader reader(input);
    for (std::uint64_t id = 1; !reader.done(); ++id) {
        events += frames_of<event::Any>(event::Request{{}, id, reader.get<ByteView>()}, event::Tick{});
    }
    const std::string execute = frames_of<to_node::Any>(to_node::Execute{entry_of(1, events)});
    const auto state = snapshot_after("", frames_of<to_node::Any>(to_node::Lead{}) + execute, modules);
    TANDEM_CHECK(state == snapshot_after("", execute, modules));
    TANDEM_CHECK(!state || snapshot_after(*state, "", modules));
    return state && reader.ok();
}

Seeds request_seeds() {
    const std::string name = rig::name_on(0);
    std::string requests;
    const auto add = [&](const auto& request) { requests += wire::encode(frames_of<request::Any>(request)); };
    add(request::Subscribe{name, 0});
    for (const std::int64_t number : {1, 2, 3, 4}) {
        const std::string message = encode_message(rig::Report{number, rig::name_on(0, 1)});
        add(request::Input{name, {}, static_cast<std::uint64_t>(number), message});
    }
    add(request::Read{name});
    add(request::ReadPart{name, 1});
    add(request::List{.limit = 5});
    add(request::Prepare{rig::second_version, 1});
    add(request::Switch{rig::second_version, 1});
    add(request::Resume{name});
    add(request::Kill{name});
    return {requests};
}

// The input is a map before it is compressed and sealed, and also what is taken for the sealed one and for its file.
bool map(ByteView input) {
    static_cast<void>(decode_map(input));
    write_file(scratch() / "map.0", input);
    static_cast<void>(read_journaled_map(scratch()));
    const auto plain = wire::decode<Map>(input);
    const MapPtr decoded = plain ? decode_map(encode_map(*plain)) : nullptr;
    TANDEM_CHECK(!decoded || *decoded == *plain);
    return decoded != nullptr;
}

// Accepted means that it got as far as naming an offence.
bool module_file(ByteView input) {
    return check_module(input).value_or("").find("ctx.random()") != std::string::npos;
}

}  // namespace

std::vector<Target> stored_targets() {
    return {{"journal", journal, journal_seeds},
            {"snapshot_file", snapshot_file, snapshot_file_seeds},
            {"snapshot", snapshot, snapshot_seeds},
            {"requests", requests, request_seeds},
            {"map", map, [] { return Seeds{wire::encode(after_deaths(placed_map(4, 3), {1}))}; }},
            {"module_file", module_file, [] { return Seeds{os::read_file(SAMPLE_MODULE)}; }}};
}

}  // namespace tandem::fuzz
