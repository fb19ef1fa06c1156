# The peak on real machines

## Question 1: what limits one region?

One 32-core machine, which also runs the generator, saturates at about 30,000 transactions a second with their reads. The largest region must serve 120,000.
The stage benchmarks show that a zone applies 400,000 a second and that a log commits 250,000. They cannot show how the request path behaves with 18 gateways,
or what saturates first above 30,000. On `74db538`, 18 machines of 8 cores topped out at 53,000 with two thirds of their cores idle.

So: which rate does one region hold on 18 machines of 8 cores, and what is its bottleneck? That is the smallest layout that can hold 120,000 at the measured
520 µs beside its generators and tunnels, and it is the layout of the earlier measurement.
