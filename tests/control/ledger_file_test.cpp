#include <gmock/gmock.h>

#include "control/ledger_keeper.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

TEST(LedgerFile, KeepsAllBeforeATornBlockAndGoesOnFromThere) {
    const support::TempFolder data;
    const std::array<LedgerEntry, 3> erased{
        {{{wire::Fixed64{1}}, {"a/1", {{}}}}, {{wire::Fixed64{2}}}, {{wire::Fixed64{3}}}}};
    LedgerFile first(data.path());
    EXPECT_THAT(first.load(), testing::IsEmpty());
    first.append({erased[0]});
    first.append({erased[1]});
    EXPECT_THAT(LedgerFile(data.path()).load(), testing::ElementsAre(erased[0], erased[1]));

    resize_file(data.path() / "erasures", file_size(data.path() / "erasures") - 1);
    LedgerFile second(data.path());
    EXPECT_THAT(second.load(), testing::ElementsAre(erased[0]));
    second.append({erased[2]});
    EXPECT_THAT(LedgerFile(data.path()).load(), testing::ElementsAre(erased[0], erased[2]));
}

}  // namespace
}  // namespace tandem
