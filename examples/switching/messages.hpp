// What feeders and switches exchange with the control room and with the program that talks to the devices. That
// program follows the switches' outputs, passes each Order to its device, and sends back a Report with the same number.
#pragma once

#include <tandem/tandem.hpp>

namespace switching {

// Starts a switch.
struct Install {};
TANDEM_FIELDS(Install)

enum class Action : std::uint8_t { poll, open, close };

struct Order {
    std::uint64_t number = 0;
    Action action = Action::poll;
};
TANDEM_FIELDS(Order, number, action)

struct Report {
    std::uint64_t number = 0;
    bool saw_fault = false;
};
TANDEM_FIELDS(Report, number, saw_fault)

// Starts a feeder. The switches are in order from the substation, breaker first. The tie, normally open, joins the far
// end to another supply. Sent again, it says that a crew has put every switch back to normal.
struct Layout {
    std::vector<std::string> switches;
    std::string tie;
};
TANDEM_FIELDS(Layout, switches, tie)

// The breaker has opened on a fault.
struct Tripped {};
TANDEM_FIELDS(Tripped)

// The fault lies between these two switches.
struct Located {
    std::string after;
    std::string before;
};
TANDEM_FIELDS(Located, after, before)

enum class Outcome : std::uint8_t {
    restored,    // Only the faulty stretch is without supply.
    undone,      // Every switch is as the trip left it.
    needs_crew,  // A switch did not answer while the plan was being undone, so its position is unknown.
};

struct Finished {
    Outcome outcome = Outcome::restored;
};
TANDEM_FIELDS(Finished, outcome)

}  // namespace switching
