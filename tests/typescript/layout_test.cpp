#include "script/layout.hpp"

#include <gtest/gtest.h>

namespace tandem::script {
namespace {

// Loads the notes of a module of 0.7.0, which listed only the state's enumerators, into one whose `off` has this
// number.
void adopt_notes_of_0_7_0(std::int64_t number_of_off) {
    Shapes shapes;
    shapes.list.push_back({.type = {Kind::structure, 0, "Heater", {{"mode", 1}}}});
    shapes.list.push_back(
        {.type = {Kind::signed_integer, 4}, .enum_name = "Mode", .enumerators = {{"off", number_of_off}}});
    OwnTypes own;
    own.asker = own.flows = own.notes = own.key_orders = 2;
    Store store;
    NotesByPath listed;
    listed[""].orders = {{"off = 0"}};
    store.entries[{0, "!"}] = encode_value(listed);
    NotesByPath plain;
    plain[""].extras.push_back({.has_numbers = true});
    NoteStore(store).keep(NoteStore::plain_fields, plain);
    Layout(shapes, own, 0).require_same_meanings(NoteStore(store));
}

TEST(Layout, ReadsTheEnumeratorsThatAModuleOf070Listed) {
    EXPECT_NO_THROW(adopt_notes_of_0_7_0(0));
    EXPECT_THROW(adopt_notes_of_0_7_0(1), std::runtime_error);
}

}  // namespace
}  // namespace tandem::script
