// What a gateway makes of an input while its shard may run either of two modules.
#include "gateway/catalog.hpp"
#include "schema/samples.hpp"

namespace samples {
namespace {

using testing::HasSubstr;

namespace narrower {
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)
}  // namespace narrower

namespace wider {
struct Reading {
    std::int64_t watt_hours = 0;
    bool estimated = false;
};
TANDEM_FIELDS(Reading, watt_hours, estimated)
}  // namespace wider

TEST(Catalog, DuringARollbackReadsAnInputByBothModules) {
    const Schema wide = schema_of<Nothing, wider::Reading>();
    const Schema narrow = schema_of<Nothing, narrower::Reading>();
    gateway::Catalog catalog;
    catalog.set_modules({.current = "02", .deploying = "01", .known = {"01", "02"}},
                        [&](const std::string& name) { return (name == "01" ? narrow : wide).encoded(); });
    InputNotes notes;
    EXPECT_EQ(catalog.input_from_json("p/1", "Reading", R"({"watt_hours":5})"), encode_message(wider::Reading{5}));
    catalog.note_modules(notes);
    EXPECT_EQ(notes.read_by, ModuleHash{2});
    EXPECT_EQ(notes.alternative.module, ModuleHash{1});
    EXPECT_EQ(notes.alternative.message, encode_message(narrower::Reading{5}));

    catalog.input_from_json("p/1", "Reading", R"({"estimated":true})");
    catalog.note_modules(notes);
    EXPECT_THAT(std::string(notes.alternative.problem), HasSubstr(R"(unknown field "estimated")"));
}

}  // namespace
}  // namespace samples
