#include "tools/cli/backup/restore_note.hpp"

#include <gmock/gmock.h>

#include "memory_store.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

struct RestoreNotes : testing::Test {
    template <class Error = std::runtime_error>
    void fail_each(const std::string& request) {
        store.meddle = [request](const std::string& step) {
            if (step.starts_with(request)) throw Error("the store is out of order");
        };
    }

    MemoryStore store;
    const WallTime now = store.now;
};

TEST_F(RestoreNotes, ThatCannotBeListedAreNotTakenForNone) {
    RestoreNote(store, now + 1h).leave(now + 1h);
    fail_each("list");
    EXPECT_THROW(RestoreNote(store, now), std::runtime_error);
}

TEST_F(RestoreNotes, LeaveRoomForTheJumpAtTheReleaseAndDoNotUseTheIdsUp) {
    PlainId highest = 0;
    for (WallTime night = now; night < now + 1000 * 24h; night += 24h) {
        RestoreNote note(store, night);
        const IdOffset at_restore = id_offset_after(note.ids_above(), night);
        ASSERT_GT(at_restore, highest);
        note.leave(night);
        highest = id_offset_after(at_restore, night + 10 * 24h);
        ASSERT_LT(highest, id_offset_after(0, night + 30 * 24h));
    }
}

TEST_F(RestoreNotes, ThatCannotBeWrittenFailTheCommand) {
    fail_each("put");
    EXPECT_THAT([&] { RestoreNote(store, now).leave(now); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("out of order")));
}

TEST_F(RestoreNotes, AreNotNeededInAReadOnlyPlace) {
    fail_each<WriteDenied>("put");
    EXPECT_NO_THROW(RestoreNote(store, now).leave(now));
}

TEST_F(RestoreNotes, AreAsGoodIfAnEarlierOneCannotBeDeleted) {
    fail_each("remove");
    for (const Duration ahead : {1h, 9h}) RestoreNote(store, now + ahead).leave(now + ahead);
    EXPECT_GT(RestoreNote(store, now).ids_above(), id_offset_after(0, now + 9h));
}

}  // namespace
}  // namespace tandem::cli
