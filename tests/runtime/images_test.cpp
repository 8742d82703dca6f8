// What a copy keeps of a cut while its processes go on changing, and what that costs.
#include <fmt/format.h>

#include <random>

#include "protocol/cut_owner.hpp"
#include "runtime/family.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

// Two cuts are taken together. One is read at once, and the other must say the same whatever happens before it is read.
class Images : public testing::Test {
protected:
    static constexpr int count = 400;
    static constexpr std::int64_t ballast = 8000;
    static constexpr CutId late{1};

    void fill(const ColdOptions& cold = {}) {
        copy = std::make_unique<Family>(ByteView(), Position{}, WallTime(500'000h), cold);
        copy->log(copy->parent, event::UseProtocol{newest_protocol});
        for (int key = 0; std::ssize(names) < count; ++key) {
            if (const std::string name = fmt::format("w/{}", key); first_shard_of(name, shard_count) == 0)
                run(names.emplace_back(name), {{grow, ballast}, {emit, 1, name}});
        }
    }

    // The answer lasts until the next.
    answer::Any ask(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        outputs_ = copy->log(copy->parent, event::Request{{}, 1, payload.view()});
        return last_answer_in(outputs_);
    }
    void run(const std::string& name, std::vector<Action> actions) {
        ask(request::Input{name, producer_id("p"), ++seqs_[name], encode_message(Script{std::move(actions)})});
    }

    bool take(CutId cut, const CutContents& contents = {}) {
        return is<answer::Done>(ask(request::OpenCut{cut, contents})) &&
               is<answer::Cut>(ask(request::AdvanceCut{cut, CutStep::take})) &&
               is<answer::Done>(ask(request::AdvanceCut{cut, CutStep::seal}));
    }
    std::optional<std::string> read(
        CutId cut, const std::function<void()>& between_pages = [] {}) {
        std::string stream;
        for (std::optional<CutCursor> at = CutCursor{}; at; between_pages()) {
            const answer::Any answer = ask(request::ReadCut{cut, *at, 100'000});
            const auto* const page = std::get_if<answer::CutPage>(&answer);
            if (page == nullptr) return std::nullopt;
            stream += page->bytes;
            at = page->next;
        }
        ask(request::AdvanceCut{cut, CutStep::drop});
        return stream;
    }
    // Returns what `late` must say.
    std::string take_both(const CutContents& contents = {}) {
        constexpr CutId early{2};
        EXPECT_TRUE(take(early, contents) && take(late, contents));
        return read(early).value_or("lost");
    }

    void change_some() {
        for (int change = 0; change < 100; ++change) {
            const std::string& name = names[random_() % count];
            const auto number = static_cast<std::int64_t>(random_() % 1000);
            const std::vector<std::vector<Action>> scripts{{{add, number}},       {{add, number << 30U}},
                                                           {{grow, number}},      {{emit, 1, std::string(number, 'x')}},
                                                           {{reply, 10}},         {{after, number}, {add, 1}},
                                                           {{watch, 0, names[0]}}};
            if (number < 5) ask(request::Kill{name, producer_id(std::to_string(random_()))});
            if (number >= 5) run(name, scripts[random_() % scripts.size()]);
            ask(request::Read{names[random_() % count]});
        }
        copy->now += 1s;
        copy->log(copy->parent, event::Tick{});
    }
    [[nodiscard]] const ProcessMemory& memory() const { return copy->workspace.records.memory(); }

    std::unique_ptr<Family> copy;
    std::vector<std::string> names;

private:
    std::mt19937 random_{1};
    std::map<std::string, std::uint64_t> seqs_;
    std::string outputs_;
};

TEST_F(Images, ThatOneFollowerKeepsAbandoningLeaveRoomForOthersAndEndNoneOfTheirs) {
    fill();
    const CutId of_another = with_owner(late, 8);
    ASSERT_TRUE(take(of_another));
    for (std::uint64_t restart = 1; restart <= 30; ++restart) {
        copy->now += 1s;
        ASSERT_TRUE(take(with_owner(CutId{restart}, 7)));
    }
    ask(request::AdvanceCut{of_another, CutStep::keep});
    for (std::uint64_t single = 1; single <= 6; ++single) EXPECT_EQ(take(CutId{single}), single <= 5);
    EXPECT_TRUE(read(of_another));
    for (const std::uint64_t restart : {28, 29, 30})
        EXPECT_EQ(read(with_owner(CutId{restart}, 7)).has_value(), restart != 28);
}

TEST_F(Images, AScanWithMailHasTheInputsThatAParkedProcessHasAcknowledged) {
    fill();
    copy->log(copy->parent, event::Divergence{names[0], "it parks"});
    run(names[0], {{emit, 1, "acknowledged"}});
    ASSERT_TRUE(take(late, {.kind = CutContents::Kind::states_and_mail}));
    EXPECT_NE(read(late).value().find("acknowledged"), std::string::npos);
}

TEST_F(Images, AScanOfStatesCountsTheInputsThatAParkedProcessHasAcknowledged) {
    fill();
    copy->log(copy->parent, event::Divergence{names[0], "it parks"});
    for (int input = 0; input < 2; ++input) run(names[0], {{emit, 1, "acknowledged"}});
    ASSERT_TRUE(take(late, {.kind = CutContents::Kind::states}));
    const std::string items = read(late).value();
    std::vector<item::Waiting> all;
    for (ByteView stream = items; !stream.empty();) {
        const item::Any next = decode_item(take_item(stream)).value();
        if (const auto* const waiting = std::get_if<item::Waiting>(&next)) all.push_back(*waiting);
    }
    ASSERT_THAT(all, ElementsAre(testing::FieldsAre(names[0], 2, testing::_)));
    EXPECT_EQ(std::get<item::State>(decode_item(all[0].state).value()).process, names[0]);
}

// A follower is known by its host's name, which a container gets anew at each start.
TEST_F(Images, ThatAFollowerKeepsAbandoningUnderNewNamesLeaveRoomForOthers) {
    fill();
    const CutId living = with_owner(late, 99);
    ASSERT_TRUE(take(living));
    for (CutOwner restart = 1; restart <= 30; ++restart) {
        copy->now += 1s;
        if (restart % 2 == 0) ask(request::AdvanceCut{living, CutStep::keep});
        take(with_owner(CutId{restart}, restart));
    }
    EXPECT_TRUE(take(late));
    EXPECT_TRUE(read(living));
}

class ImagesOfEachKind : public Images, public testing::WithParamInterface<CutContents::Kind> {};

TEST_P(ImagesOfEachKind, HoldThroughChangesSnapshotsAndAnotherCut) {
    fill();
    const std::string expected = take_both({GetParam()});
    change_some();
    ASSERT_TRUE(take(CutId{3}));
    const auto change_and_save = [&] {
        change_some();
        copy->parent.processes.take_changes();
    };
    EXPECT_TRUE(read(late, change_and_save) == expected);
}

TEST_P(ImagesOfEachKind, HoldWhileTheirProcessesGoToDiskAndTheShardSplits) {
    fill();
    const std::string expected = take_both({GetParam()});
    for (int second = 0; second < 10; ++second) {
        if (second == 4) copy->workspace.records.set_budget(count * ballast / 2);
        change_some();
    }
    ASSERT_GT(memory().on_disk, 0);
    copy->divide();
    EXPECT_TRUE(read(late) == expected);
}

TEST_P(ImagesOfEachKind, HoldThroughASplitOfProcessesThatAreAwake) {
    fill();
    const std::string expected = take_both({GetParam()});
    change_some();
    copy->divide();
    for (std::size_t place = 0; place < copy->parent.processes.size(); ++place)
        run(std::string(copy->parent.processes.name_at(place)), {{add, 1000}});
    EXPECT_TRUE(read(late) == expected);
}

TEST_P(ImagesOfEachKind, LetAColdShardSplitWithoutReadingIt) {
    const auto file = std::make_shared<HeapSpillFile>();
    fill({file, count * ballast / 10, 16 * runtime::limits::kib});
    const std::string expected = take_both({GetParam()});
    const auto flip_old_pages = [&, size = file->contents.size()] {
        for (char& byte : std::span(file->contents).first(size)) byte ^= 1;
    };
    const std::uint64_t before = memory().on_disk;
    copy->workspace.records.set_budget(2 * count * ballast);  // So that nothing is written meanwhile.
    flip_old_pages();
    ASSERT_NO_THROW(copy->divide());
    flip_old_pages();
    copy->inherit();
    for (runtime::ShardState* const half : {&copy->parent, &copy->child}) {
        for (std::size_t place = 0; place < half->processes.size(); ++place) half->processes.at(place);
    }
    EXPECT_EQ(memory().on_disk, before);
    EXPECT_TRUE(read(late) == expected);
    EXPECT_EQ(memory().on_disk, 0);
}

INSTANTIATE_TEST_SUITE_P(Cuts, ImagesOfEachKind,
                         testing::Values(CutContents::Kind::backup, CutContents::Kind::states_and_mail),
                         [](const auto& kind) { return kind.index == 0 ? "Backup" : "Scan"; });

}  // namespace
}  // namespace tandem::rig
