// A private network: each box in a namespace of its own, routed through one that holds this program.
// The namespaces have no names and touch nothing of the machine's, so they vanish with the program however it ends.
#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/os/file.hpp"
#include "bench/delay_line.hpp"
#include "bench/options.hpp"

namespace tandem::bench {

class Network {
public:
    // Moves the calling thread, and every thread that it starts later, into the private network. Needs root.
    explicit Network(BoxId boxes);

    static std::string address(BoxId box);
    // Words that run a command inside the box's namespace.
    [[nodiscard]] std::vector<std::string> enter(BoxId box) const;

    // Deals the boxes out to zones that lie so far apart. This program stays next to all of them.
    void part_zones(std::size_t zones, Duration round_trip);

    // Each box can then send so much in a second, to other boxes and clients together. Each packet counts for
    // `overhead` bytes more. A packet is what TCP hands down at once, which is up to 64 KiB.
    void narrow_links(double bytes_per_second, std::int64_t overhead) const;

    // `cut` drops all to and from the box, `one_way` all that is sent to it, and `loss` 5% of each.
    void impair(BoxId box, Fault fault) const;
    void mend(BoxId box) const;

private:
    [[nodiscard]] std::string handle(BoxId box) const;
    void run_inside(BoxId box, const std::vector<std::string>& words) const;

    std::vector<os::File> namespaces_;
    std::list<DelayLine> delay_lines_;
};

}  // namespace tandem::bench
