// A copy that has run entries of its own is mended with a patch from one that has run others.
#include <random>

#include "runtime/first_entry.hpp"
#include "runtime/fixture.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::rig {
namespace {

constexpr int processes = 200;
constexpr std::size_t state_bytes = 1000;

// One copy of shard 0, on a node of its own.
class Copy {
public:
    explicit Copy(HeapShelf& shelf, ColdOptions cold = {})
        : shelf_(shelf),
          node_({.shard_count = shard_count,
                 .first_module = first_version,
                 .modules = test_module,
                 .shelf = &shelf,
                 .snapshots = {.piece_bytes = 1024},
                 .cold = std::move(cold),
                 .checks_indexes = true}) {
        obey(to_node::Load{});
        for (int nth = 0; nth < processes; ++nth) run(nth, {{grow, state_bytes}});
    }

    // By a message, which leaves nothing behind in a process that exits.
    void run(int nth, std::vector<Action> actions) {
        Buffer letters;
        wire::put_frame<runtime::letter::Any>(
            letters, runtime::letter::Message{name_on(0, nth), name_on(1), encode_message(Script{std::move(actions)})});
        log(event::Message{1, static_cast<SendNumber>(position_.index + 1), letters.view()});
    }
    void do_random_things(unsigned seed, int count) {
        std::mt19937 random(seed);
        for (; count > 0; --count) {
            const auto nth = static_cast<int>(random() % (processes + 20));
            const std::array<Action, 7> actions{{{add, 1 + nth % 9},
                                                 {Verb::exit},
                                                 {emit, 1},
                                                 {emit_random},
                                                 {after, 2 * nth},
                                                 {send, 0, name_on(1)},
                                                 {watch, 0, name_on(2)}}};
            const Action& action = actions.at(random() % actions.size());
            const std::string script = encode_message(Script{{action}});
            switch (random() % 5) {
                case 0:
                    ask(request::Input{name_on(0, nth), static_cast<ProducerId>(random()), 0, script});
                    break;
                case 1:
                    ask(request::Input{name_on(0, nth), static_cast<ProducerId>(random()), 1, script});
                    break;
                case 2:
                    ask(request::Subscribe{name_on(0, nth), std::nullopt});
                    break;
                default:
                    run(nth, {action});
            }
        }
    }

    [[nodiscard]] LogIndex index() const { return position_.index; }
    std::string changes_after(LogIndex after) {
        return std::string(report_on<from_node::Changes>(to_node::ListChanges{.after = after}).value().list);
    }
    std::string snapshot(ByteView patches = {}) {
        const BinPtr bin = shelf_.take_bin();
        report_on<from_node::Snapshot>(to_node::TakeSnapshot{.bin = bin->number(), .patches = patches});
        return std::string(bin->view());
    }
    // False if the copy reports as damaged.
    bool mend(ByteView patch, LogIndex after, const Copy& sound) {
        std::tie(position_, now_) = std::tie(sound.position_, sound.now_);
        const BinPtr bin = shelf_.shelve(patch);
        return !report_on<from_node::Damaged>(
            to_node::Load{.position = position_, .snapshot = bin->contents(), .mends_after = after});
    }
    wire::Fixed64 digest() {
        const BinPtr bin = shelf_.take_bin();
        return report_on<from_node::Snapshot>(to_node::TakeSnapshot{.bin = bin->number()}).value().digest;
    }

private:
    void obey(const auto& order) {
        Buffer frames;
        wire::put_frame<to_node::Any>(frames, order);
        out_.clear();
        node_.receive(frames.view(), out_);
        while (node_.has_backlog()) node_.work(out_);
    }
    template <class Report>
    std::optional<Report> report_on(const auto& order) {
        obey(order);
        std::optional<Report> found;
        wire::for_each_frame<from_node::Any>(
            out_.view(), wire::Overloaded{[&](const Report& report) { found = report; }, [](const auto&) {}});
        return found;
    }
    void ask(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        log(event::Request{{}, static_cast<std::uint64_t>(position_.index), payload.view()});
    }
    void log(const auto& event) {
        now_ += 20ms;
        position_.index = position_.index + 1;
        Buffer events = opening_of(position_.index);
        wire::put_frame<event::Any>(events, event);
        obey(to_node::Execute{wire::encode(Entry{0, position_, position_.term, now_, events.view()})});
    }

    HeapShelf& shelf_;
    NodeCore node_;
    Buffer out_;
    Position position_{Term{1}, {}};
    WallTime now_;
};

class Patches : public testing::Test {
protected:
    HeapShelf shelf;
    Copy sound{shelf};
};

TEST_F(Patches, LeaveNothingOfTheDroppedEntriesWhetherProcessesAreAwakeOrOnDisk) {
    Copy awake(shelf);
    Copy on_disk(shelf, {.memory_bytes = 0, .run_bytes = 4096});
    for (unsigned round = 0; round < 30; ++round) {
        for (Copy* copy : {&sound, &awake, &on_disk}) copy->do_random_things(round, 20);
        const LogIndex parted = sound.index();
        // Some rounds reach back beyond the recent changes.
        sound.do_random_things(100 + round, round % 10 == 3 ? 300 : 1 + static_cast<int>(round));
        for (Copy* stale : {&awake, &on_disk}) {
            stale->do_random_things(200 + round, round % 10 == 7 ? 300 : 15);
            ASSERT_TRUE(stale->mend(sound.snapshot(stale->changes_after(parted)), parted, sound)) << "round " << round;
            ASSERT_EQ(stale->digest(), sound.digest()) << "round " << round;
        }
    }
}

TEST_F(Patches, HoldLittleMoreThanEitherCopyHasChanged) {
    Copy stale(shelf);
    const LogIndex parted = sound.index();
    stale.run(1, {{add, 1}});
    sound.run(2, {{add, 1}});
    const std::string patch = sound.snapshot(stale.changes_after(parted));
    EXPECT_LT(patch.size(), sound.snapshot().size() - (processes - 6) * state_bytes);
    EXPECT_TRUE(stale.mend(patch, parted, sound));
}

TEST_F(Patches, ThatLackAProcessWhichADroppedEntryChangedAreRefused) {
    Copy stale(shelf);
    const LogIndex parted = sound.index();
    const std::string too_few = stale.changes_after(parted);
    stale.run(1, {{add, 1}});
    sound.run(2, {{add, 1}});
    EXPECT_FALSE(stale.mend(sound.snapshot(too_few), parted, sound));
}

TEST_F(Patches, AreWholeSnapshotsIfTheListIsMalformedOrOfALaterEntry) {
    Copy ahead(shelf);
    ahead.run(1, {{add, 1}});
    const std::size_t whole = sound.snapshot().size();
    EXPECT_EQ(sound.snapshot("\xFF").size(), whole);
    EXPECT_EQ(sound.snapshot(ahead.changes_after(ahead.index())).size(), whole);
}

}  // namespace
}  // namespace tandem::rig
