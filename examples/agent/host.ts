import { serve } from "@berth/sdk";
import { agentWith } from "./agent.js";
import { standIn } from "./stand-in.js";
import { tools } from "./tools.js";

await serve([agentWith(standIn(200), tools)]);
