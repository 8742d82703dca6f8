// What a schema says of its values that the library forgets: above all, their logical types.
#pragma once

#include <boost/json/value.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "module/schema/schema.hpp"

namespace tandem::kafka::avro {

struct Shape {
    struct Part {
        std::string name;  // Of a field, or of the variant's alternative that a branch fits.
        const Shape* shape = nullptr;
    };

    std::string kind;  // As the schema spells it, or "union".
    std::string name;  // Without its namespace. Unless the type has one, it is the kind.
    std::string logical_type;
    std::int64_t scale = 0;   // Of a decimal.
    std::vector<Part> parts;  // Fields, branches or symbols, or else the items of an array or a map.

    // Whether it is a union with more than one branch besides null.
    [[nodiscard]] bool has_several_kinds() const;
};

class Shapes {
public:
    // The library must have accepted the schema.
    explicit Shapes(const boost::json::value& schema) : root_(read(schema, "")) {}

    [[nodiscard]] const Shape& root() const { return *root_; }
    [[nodiscard]] bool is_recursive() const { return is_recursive_; }

private:
    const Shape* read(const boost::json::value& schema, const std::string& space);
    const Shape* read_object(const boost::json::object& schema, std::string space);

    std::deque<Shape> all_;
    std::map<std::string, const Shape*> by_full_name_;
    std::set<const Shape*> unfinished_;
    bool is_recursive_ = false;
    const Shape* root_;
};

// The logical type of such a number, or empty if it is no timestamp of Avro's.
std::string_view timestamp_for(const schema::Schema& module, schema::TypeId id);
// With its clock. Empty for a plain number.
std::string describe_unit(const schema::Schema& module, schema::TypeId id);

// A value goes to the cluster as JSON, which has no units and no unions. So it is a problem if a time meets a field of
// another unit or clock, or a union passes for something else than a variant.
[[nodiscard]] schema::Problem check_meaning(const Shape& shape, const schema::Schema& module, schema::TypeId type);
// False if that finds no problem with any module.
bool can_be_misread(const Shape& shape);

}  // namespace tandem::kafka::avro
