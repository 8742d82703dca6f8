#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Batches : public Story {
protected:
    explicit Batches(Protocol protocol = newest_protocol) : Story(protocol) {}

    answer::Any line(std::string_view producer, std::uint64_t seq, std::int64_t amount, const InputNotes& notes) {
        return rig.ask(request::Input{a, producer_id(producer), seq, encode_message(Script{{{add, amount}}})}, notes);
    }
    static InputNotes place(std::uint64_t line, bool is_resent = false) {
        return {.in_batch = {7, line, line - 1, is_resent}};
    }
};

class BatchesBeforeTheUpgrade : public Batches {
protected:
    BatchesBeforeTheUpgrade() : Batches(oldest_protocol) {}
};

TEST_F(Batches, NoLineIsAppliedAheadOfOneThatWasLost) {
    EXPECT_TRUE(is<answer::Busy>(line("till", 1, 2, place(2))));
    EXPECT_TRUE(is<answer::Saved>(line("office", 1, 1, place(1, true))));
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Saved>(line("till", 1, 2, place(2, true))));
}

TEST_F(Batches, NorBehindALostLineThatReusesANumberEvenWithATrueRepeatBetween) {
    line("p", 1, 1, {});
    line("p", 2, 2, {});
    EXPECT_TRUE(is<answer::Duplicate>(line("p", 2, 2, place(2))));
    EXPECT_TRUE(is<answer::Busy>(line("p", 3, 300, place(3))));
    EXPECT_TRUE(is<answer::Reused>(line("p", 1, 100, place(1, true))));
    EXPECT_TRUE(is<answer::Busy>(line("p", 3, 300, place(3, true))));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(Batches, NoLineIsAppliedBehindARefusedNumberWhichItsGatewayMayRepeat) {
    InputNotes refused = place(1);
    refused.outdated = "not yet";
    EXPECT_TRUE(is<answer::Refused>(line("till", 1, 500, refused)));
    EXPECT_TRUE(is<answer::Busy>(line("office", 1, 1, place(2))));
    EXPECT_TRUE(is<answer::Saved>(line("office", 1, 1, {.in_batch = {7, 2, 0, true}})));
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(Batches, ARunOfRefusedLinesIsAnsweredAtOnceButNoneBehindALostOne) {
    const auto report = [&](std::string_view producer, std::uint64_t number) {
        return rig.ask(request::Input{"job/1", producer_id(producer), 1, encode_message(Report{})}, place(number));
    };
    for (const std::uint64_t number : {1U, 2U, 3U})
        EXPECT_TRUE(is<answer::NotFound>(report(std::to_string(number), number)));
    EXPECT_TRUE(is<answer::Busy>(report("behind a lost one", 5)));
    const std::string script = encode_message(Script{});
    const request::Input start{"job/1", producer_id("office"), 1, script};
    EXPECT_TRUE(is<answer::Busy>(rig.ask(start, place(4))));
}

TEST_F(BatchesBeforeTheUpgrade, ARefusedLineIsNotAppliedAfterALaterOne) {
    InputNotes refused = place(1);
    refused.outdated = "not yet";
    EXPECT_TRUE(is<answer::Refused>(line("till", 1, 500, refused)));
    EXPECT_TRUE(is<answer::Saved>(line("office", 1, 1, place(2))));
    EXPECT_TRUE(is<answer::Refused>(line("till", 1, 500, place(1, true))));
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(Batches, NoLineIsAppliedBehindARefusedKeyWhichItsClientMayRepeat) {
    InputNotes refused = place(1);
    refused.outdated = "not yet";
    EXPECT_TRUE(is<answer::Refused>(line("first key", 0, 500, refused)));
    EXPECT_TRUE(is<answer::Busy>(line("second key", 0, 1, place(2))));
    EXPECT_TRUE(is<answer::Saved>(line("first key", 0, 500, place(1, true))));
    EXPECT_TRUE(is<answer::Saved>(line("second key", 0, 1, place(2, true))));
    EXPECT_EQ(rig.state(a).total, 501);
}

TEST_F(Batches, ARepeatMatchesTheDigestThatAnEarlierVersionGaveIt) {
    line("p", 1, 1, {.digest = 5});
    EXPECT_TRUE(is<answer::Duplicate>(line("p", 1, 1, {.digest = 6, .former_digest = 5})));
    EXPECT_TRUE(is<answer::Reused>(line("p", 1, 1, {.digest = 6, .former_digest = 7})));
}

}  // namespace
}  // namespace tandem::rig
