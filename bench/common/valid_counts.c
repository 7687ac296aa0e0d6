// How many values of each cell of a synth:// row are not NaN: the rule of synthetic_reference.py,
// fast enough to count terabytes. check_cells.py compiles and loads it.

#include <stdint.h>

// `keys` has the row's noise key for each hour. Adds to `counts`, which has one for each column.
void count_valid(const uint64_t *keys, uint32_t hours, uint32_t *restrict counts, uint32_t columns) {
    for (uint32_t hour = 0; hour < hours; hour++) {
        uint32_t low = keys[hour], high = keys[hour] >> 32;
        for (uint32_t column = 0; column < columns; column++) {
            uint32_t bits = column * 0x9E3779B9u + low;
            bits = (bits ^ bits >> 16 ^ high) * 0x7FEB352Du;
            bits = (bits ^ bits >> 15) * 0x846CA68Bu;
            counts[column] += (bits & 0xFFFF) >= 655;
        }
    }
}
